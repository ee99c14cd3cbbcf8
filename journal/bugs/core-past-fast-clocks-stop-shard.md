# Two clocks that had once been fast stopped a shard before a planned revocation

**Found by** a model testing the core.

**Cause.** A replica judged whether a round was late by the latest time that any two clocks had ever shown. So every new round looked like a late one from before the revocation, and no follower would be the first to take it.

**Fix.** It goes by the latest of its own clock, the shard's median and the log's time. A replica also lists the rounds that it holds if any peer's clock has passed a revocation, so one whose clock is still fast gets its second word.

**Cost.** That replica takes each round only after a peer's next report.

**Test.** `clocks_that_are_or_were_fast_do_not_stop_a_shard_before_a_planned_revocation`, which failed first.
