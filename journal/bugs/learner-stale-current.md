# A follower that was becoming a replica called a stale head current

**Found by** a model recording a load under faults. `fed rebalance` gave a shard to a relay that followed it, and that relay was then cut from the leader, or its disk was filled. For 40 s it said `current` with 4 pages of 24, and gave 404 for pages that it had in memory.
With no fault its head once went from 63 to 30 and back. No phone lost an alert by it. Release 0.4.0 has it too.

**Cause.** Until the version is in force, such a relay is both follower and learner. `current` came from either, and the range of pages from the learner alone.

**Fix.** `Held::new` joins the followed pages to the copy on disk. If a gap lies between them, the relay is not current. Joining them for a relay that is not current too was tried first, and gains nothing.

**Test.** `a_follower_whose_own_copy_lags_is_current_only_with_the_pages_that_it_follows`. On real processes the head was stale in 0 of 10 samples afterwards.

## An empty copy, or one far behind

A second model found that the fix left two cases. With an empty copy the relay gave 503 for every page that it followed. With a copy over 160 pages behind, its head went back and it gave 404.

**Fix.** Until the version is in force, a relay whose copy is not current and is behind the followed pages answers as a follower.

**Once it is a replica** it follows no more, and its head went back until the leader had filled its copy. It now keeps serving those pages, with 503 for older ones, and a leader that is cut from it takes a [detour](../detours.md).

**Test.** `it_serves_the_pages_that_it_follows_while_the_leader_cannot_fill_its_copy` and `it_still_serves_them_once_it_is_a_replica`, on real processes.
