# A follower took an outranked correction for the last word

**Found** by a model that checked recorded loads, while it read the code of passing on. A restored desk's script handed an old correction in again. A follower that had been away passed that on, and never the later text.

**Cause.** The ledger went by revision alone. Its phone also dropped any version with a lower revision than one that it had deleted, as did a member's phone.

**Fix.** The ledger ranks versions as phones do, and its phone hands it every marked version. On any phone, a deleted version no longer outdates one that outranks it. The ledger now takes alerts from the inbox and not from a step's events, which a failed step loses. No test can make that step fail.

**Cost.** None.

**Test.** `the_rate_and_the_last_word_go_by_the_order_of_publication` and `a_deleted_version_outdates_none_that_outranks_it_and_none_that_a_following_agent_must_see`.
