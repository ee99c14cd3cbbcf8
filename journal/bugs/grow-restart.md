# K17 in growth: one replica becomes three, a newcomer is down, and the first reboots (forced)

**Found by** a model testing the operator's tools. The shard waits for the newcomer, where 0.4.0 went on.

**Why it must.** From the moment that the version with three is in force, the first relay and that newcomer are a majority. They may have certified pages while the third was cut off, and the first may have come back with a disk from before.
That is the wait of any three replicas ([six-replicas.md](../six-replicas.md)), and 0.4.0 avoided it only by trusting the disk.

**Tried.** Waiting for a majority of the listed replicas, as the tester proposed. The test below then forks the shard.

**Way out.** Start the newcomer, or retire it. A restart with `--runtime-dir` does not wait.

**Test.** `in_growth_a_restarted_replica_waits_for_the_newcomer_that_may_have_signed_with_it`.
