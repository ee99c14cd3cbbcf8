# `recipients_of` a scheduled alert reached someone who had been taken out

**Found by** a model testing the clients.

**How it showed.** A landlord had left the group, and got the alert for the recipients of the group's scheduled one.

**Cause.** It took the audience in the row, which is from when the alert was accepted.

**Fix.** That audience is looked up again, through any chain of such alerts. One that ended before it started can only lose people.

**Cost.** None.

**Tests.** `the_recipients_of_an_alert_that_has_not_started_are_those_whom_it_is_for_now`.
