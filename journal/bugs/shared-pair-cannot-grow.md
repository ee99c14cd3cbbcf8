# A federation of one cooperative could not grow to three

**Found by** seed 295 of the administrator's life.

**How it showed.** `fed rebalance` refused its own step as invalid, each time.

**Cause.** Only a shard of two may have two relays of one cooperative. The step added a third replica to such a pair.

**Fix.** One of the pair moves first, which costs one more step.

**Test.** `a_shard_on_two_relays_of_one_cooperative_can_grow`.
