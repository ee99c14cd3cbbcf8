# A returning phone called a new alert expired, after clocks had been ahead

**Found by** a model testing [going back](../going-back.md). It was a regression.

**Cause.** Until it is told the time, a phone goes by the latest date of any page in its run. That could be a page of the backlog with a false date.

**Fix.** It goes by the page with the highest number. That costs nothing.

**Test.** `a_backlog_that_false_clocks_dated_ahead_does_not_make_a_new_alert_seem_expired`.
