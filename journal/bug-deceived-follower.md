# Untraced until now: a committed round that was missing after a repair

**Found by** the simulation's random liar, on seeds 3124 and 10786.

**Cause.** The checker, and not the product. In seed 3124 the liar told one follower that a round was committed as page 5. The other three never had it, and certified another. That follower stood still and named the liar,
and the repair mended it. The checker took any one replica's word that a round was committed, but this one was on no majority, had no certificate, and no agent could have called it saved.

**Fix.** Before the repair, the checker forgets rounds that one replica alone called committed, if that replica disputes a page which the liar sent. Any other round must still be in the chain.

**Test.** `a_follower_that_alone_was_deceived_is_mended_by_a_repair` plays both seeds. Since the limit on a peer's writes, seed 10786 needs no repair.
