# A copy that reached nobody counted as one that had gone

**Found** by a model that checked recorded loads, while it read the code of passing on. After two copies had expired unsent, the desk's extension was refused as needless, even when approved. So was a correction of a cancelled copy. After an expiry, a correction of a kind outside her rule went to everyone.

**Cause.** The ledger asked whether it had once let a version go, and not whether anyone may have one.

**Fix.** The outbox says who may. If nobody does, the version is judged by her kinds and goes to the rule's group. It waits for her if she cancelled the last copy, but not if a revocation did.

**Cost.** None.

**Test.** `once_every_copy_has_expired_unsent_a_correction_is_judged_as_a_new_alert` and `the_correction_of_a_copy_that_she_cancelled_waits_and_goes_if_she_approves`.
