# A text that starts with a minus is refused (open)

**Found by** a model testing the commands.

**How it shows.** `org send` refuses a text that starts with "-5°C", unless `--` comes before it.

**Cause.** The command line takes it for an option.

**Not attempted.** There was no time for a fix.

**Test.** `a_text_may_start_with_a_negative_number` is expected to fail.
