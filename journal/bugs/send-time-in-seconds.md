# A time in seconds sends an alert at once

**Found by** a model testing the commands.

**How it showed.** A script that gives `send_ms` in seconds sends its alert at once.

**Cause.** The number is a time in January 1970, and any past time means now.

**Fix.** A `send_ms` or `expires_ms` before March 1973 is refused, which also catches a wait in the wrong field. A `send_ms` of 0 still means now.

**Test.** `tomorrow_in_seconds_does_not_send_an_alert_today`. It needs relays: a first version without them did not show the bug.
