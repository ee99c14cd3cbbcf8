# K15: a lying leader can publish a revoked laptop's earlier rounds late, while two replicas are out of reach (forced)

**Found by** a model that reviewed the lying leader.

**Why no fix is possible.** Compare two runs of six replicas. In the first, an honest leader commits a round with replicas 1, 4 and 5. Then 4 and 5 die, and the network delays the rest. The round is saved, so the
majority that is left must publish it, however late. In the second, the leader lies: it gives the round to replica 1 alone, and 4 and 5 are cut off. Replicas 1 to 3 hear the same in both, and so publish it in both.
With five replicas the liar need not give it to anyone in time.

**Considered.** Refusing late rounds while no majority is in touch would pass the test, and only move the liar to the run above.

**What bounds it.** The columns were offered before the revocation, and an honest leader would have published them then. With all replicas in touch they are refused.

**Tests.** `rounds_held_past_a_revocation_are_refused_…` in `liar/open.rs`, with five and with six, are expected to fail.

**Later.** The argument was too wide: see [late rounds](../late-rounds.md). Among four and six the test now passes, and the rest is a stated limit.
