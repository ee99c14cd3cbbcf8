# Untraced until now: a committed round that was missing after a repair

**Found by** the simulation's random liar, on seeds 3124 and 10786.

**Cause.** The checker, and not the product. In seed 3124 the liar told one follower that a round was committed as page 5. The other three never had it, and certified another. That follower stood still and named the liar,
and the repair mended it. The checker took any one replica's word that a round was committed, but this one was on no majority, had no certificate, and no agent could have called it saved.

**Fix.** Before the repair, the checker forgets a disputed page that the liar sent, and the uncertified pages that were built on it, if one replica alone called them committed. Any other round must still be in the chain.
At first it forgot all that this replica alone had, which a tester found too loose. The disputed page alone is too few for seed 3124. Among six the replica drops such pages by itself, as in seed 424, and the checker forgets them then.

**Test.** `a_follower_that_alone_was_deceived_is_mended_by_a_repair` plays both seeds. Since the limit on a peer's writes, seed 10786 needs no repair.
