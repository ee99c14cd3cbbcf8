# An hour without its leading zero is refused

**Found by** a model testing the commands.

**How it showed.** `--at "2030-05-01 9:00"` is refused. Write `09:00`.

**Cause.** Times are parsed as ISO 8601, which has two digits for the hour.

**Fix.** The zero is added before parsing.

**Test.** `an_hour_needs_no_leading_zero`.
