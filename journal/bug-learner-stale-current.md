# A follower that was becoming a replica called a stale head current

**Found by** a model recording a load under faults. `fed rebalance` gave a shard to a relay that followed it, and that relay was then cut from the leader, or its disk was filled. For 40 s it said `current` with 4 pages of 24, and gave 404 for pages that it had in memory.
With no fault its head once went from 63 to 30 and back. No phone lost an alert by it. Release 0.4.0 has it too.

**Cause.** Until the version is in force, such a relay is both follower and learner. `current` came from either, and the range of pages from the learner alone.

**Fix.** `Held::new` joins the followed pages to the copy on disk. If a gap lies between them, the relay is not current. Joining them for a relay that is not current too was tried first, and gains nothing.

**Test.** `a_follower_whose_own_copy_lags_is_current_only_with_the_pages_that_it_follows`. On real processes the head was stale in 0 of 10 samples afterwards.

## An empty copy, or one far behind

A second model found that the fix left two cases. With an empty copy the relay gave 503 for every page that it followed. With a copy over 160 pages behind, its head went back and it gave 404.

**Fix.** Until the version is in force, a relay whose copy is not current and is behind the followed pages answers as a follower.

**Still open.** From then on it follows no more. If it is still cut from its leader it serves only its copy, so its head goes back, and it says that it is not current. No fix was tried: a listed replica that answered as a follower would give 404 for old pages, where readers need 503.

**Test.** `it_serves_the_pages_that_it_follows_while_the_leader_cannot_fill_its_copy`, on real processes. `it_still_serves_them_once_it_is_a_replica` is expected to fail.
