# The advice for a second text that starts with a dash sent "--"

**Found by** a model testing the commands.

**How it showed.** `--text-for L=es -Hola` was refused, with the advice to put `--` before the text. That was refused too, or sent "--" to those people and "-Hola" to everyone else.

**Cause.** The text was checked like the main one, but `--` cannot escape an option's value.

**Fix.** One dash is text there. `--` and what looks like an option are refused, with the advice to use standard input.

**Test.** `another_text_may_start_with_a_dash_and_is_never_an_option`.
