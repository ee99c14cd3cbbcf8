# A phone waited for a page that its feed had dropped

**Found by** a model testing clients' records.

**How it showed.** With pages over 13 kB, a returning phone waited 35 to 58 s for its backlog, and said `CUT OFF`.

**Cause.** A relay keeps 2 MiB of a bucket in memory. A new page pushed out the oldest that the feed had announced, while the phone counted on 160.

**Fix.** Both use one function for how many pages fit. The phone asks a replica for those that no longer do.

**Cost.** A page that was on its way may come twice.

**Test.** `a_phone_does_not_wait_for_large_pages_that_have_left_its_feeds_memory`.
