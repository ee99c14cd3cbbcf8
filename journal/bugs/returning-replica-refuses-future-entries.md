# A replica that had missed false clocks could not catch up

**Found by** a model testing [going back](../going-back.md). No release had it.

**How it showed.** One relay of four was down while the others' clocks were ahead. After its return another went down, and the shard stopped with a majority up.

**Cause.** A replica refused every round whose time had not come, committed or not. Only a snapshot could take it past them, and a stopped shard makes none.

**Fix.** It takes such a round if the leader calls it committed, and a certified page of a higher number is of the present. So a liar still cannot put the end of a log in the future. It costs one more fetch.

**Test.** `a_replica_that_missed_the_false_time_catches_up_when_the_shard_needs_it`.

**What it leaves.** If the shard needs that replica before it has gone back at all, there is no such page, and it waits for another replica or a repair.
