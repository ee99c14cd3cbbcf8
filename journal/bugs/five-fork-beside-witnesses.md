# Open: a liar can fork five replicas that reach their witnesses

**Found by** a run of the replica's simulation on 64 fresh seeds. Seed 880045 failed, and fails on release 0.7.0 too. [Locks](../locks.md#tests) reports no fork in 500 other seeds.

**How it shows.** The liar of `simulation/liar/cunning.rs` cuts the honest replicas apart, restarts them and tells them different things. Two rivals for page 7 each get two honest signatures, so its own would certify both. No disk is lost, and the witnesses are in reach.

**Cause.** Not traced. That liar is helped by two planted faults: replicas believe any term, and never pass it over. Whether it could do the same without them is not known.

**Who has it.** Only shards of five, which releases up to 0.5.0 founded and `lantern fed rebalance` ends. They have [fork-by-a-liar](fork-by-a-liar.md) too.

**Test.** The expected failure `nor_do_they_in_a_rare_schedule`.
