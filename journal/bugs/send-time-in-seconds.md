# A time in seconds sends an alert at once (open)

**Found by** a model testing the commands.

**How it shows.** A script that gives `send_ms` in seconds sends its alert at once.

**Cause.** The number is a time in January 1970, and any past time means now.

**Not attempted.** There was no time for a fix.

**Test.** `tomorrow_in_seconds_does_not_send_an_alert_today` is expected to fail. It needs relays: a first version without them did not show the bug.
