# After a handover on one computer, the upgrade stopped the agent that started second

**Found by** a model testing upgrades.

**How it showed.** A backup was restored with `--new-device` under 0.4.0, in the old agent's account. After the upgrade, the second of the two to start asked for a review, and its scheduled alert did not go.

**Cause.** [An earlier fix](copy-from-before-the-witness.md) named a store's first witness by a keyed hash, whose key outlasts `--new-device`. So each agent took the other's witness for its own.

**Fix.** The hash covers the device's key too.

**Limit.** Two folders with the same device key are copies of each other, so the second to be upgraded still asks for a review.

**Test.** `a_successor_from_before_the_first_witness_has_its_own`, which fails without the fix.
