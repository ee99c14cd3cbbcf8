# A restored agent passed on what she had cancelled or dropped

**Found** by a model that reviewed passing on. Two that tested the agent and recorded loads found that the advice could not be followed. She stopped a desk's alert, and later restored an earlier backup. The review told her to drop it again, but an agent with no proxy reads nothing until she confirms, and then sent it at once.

**Cause.** A backup cannot know what she decided after it.

**Fix.** A new alert that was published before the review waits for her. Corrections of such alerts still go, since members may have the earlier text.

**Cost.** After a restore she must approve what came since the backup. If she had stopped an alert and the desk corrects it before she drops it again, the correction goes.

**Test.** `a_copy_that_she_cancelled_after_the_backup_stays_cancelled`.
