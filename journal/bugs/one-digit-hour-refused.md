# An hour without its leading zero is refused (open)

**Found by** a model testing the commands.

**How it shows.** `--at "2030-05-01 9:00"` is refused. Write `09:00`.

**Cause.** Times are parsed as ISO 8601, which has two digits for the hour.

**Not attempted.** There was no time for a fix.

**Test.** `an_hour_needs_no_leading_zero` is expected to fail.
