# A clean stop erased who may have a cancelled alert

**Found by** a model testing a record of requests. Release 0.4.0 has it too.

**How it showed.** An alert to a group was cancelled while its cohorts' column had no receipt. The agent rightly said that 152 may have it. After a restart it said 0, and the correction went to 3 people of 155.

**Cause.** The next signing for those buckets still saw the offered column, and wrote the ended alert ahead again. That put it back among the open alerts that a stop narrows, after memory had forgotten whom to keep.

**Fix.** An alert that has ended is never written ahead: nothing more of it is offered. Our first test passed without the fix, since nothing made the agent sign again. It needs a second alert.

**Test.** `a_stop_forgets_nobody_whom_a_cancelled_alerts_cohorts_were_shown_it`: 8 of 140 were corrected before the fix.
