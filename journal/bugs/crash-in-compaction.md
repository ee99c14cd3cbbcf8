# N90: a kill during a compaction made a replica wait at the gate

**Found by** a model testing the replicated core.

**How it showed.** With one of three down, a process that was killed just after its log was replaced came back `recovering`, and the shard stopped.

**Cause.** The bookmark named the new log only after the rename and a sync.

**Fix.** The new log is announced in the bookmark before the rename, and either counts. Nothing has been said on the strength of the new one yet, so both hold every promise.
The bookmark grows by 16 bytes, and shorter ones are still read.

**Test.** `a_process_that_is_killed_just_after_its_log_was_replaced_…` in the regressions.
