# A text that starts with a minus is refused

**Found by** a model testing the commands.

**How it showed.** `org send` refuses a text that starts with "-5°C", unless `--` comes before it.

**Cause.** The command line takes it for an option.

**Fix.** A text may start with a minus, unless a Latin letter follows. Allowing those too would send a mistyped option as the text, so they still need `--`.

**Test.** `a_text_may_start_with_a_negative_number`.
