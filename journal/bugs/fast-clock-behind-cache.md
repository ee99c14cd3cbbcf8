# Behind a cache, a fast clock gives a false `CUT OFF` (open)

**Found by** a review of the documented limits.

**How it shows.** A phone that reads from a cache, with a clock that is 14 s fast or more, can say `CUT OFF` while it gets every page.

**Cause.** A cache cannot tell her the time, so by her own clock the newest page looks old.

**Why the phone cannot tell.** Take a clock that is 30 s fast behind a prompt cache, and a right clock behind a cache that holds every answer back for 30 s. Both phones get the same bytes at the same readings of their clocks.
The second has late alerts, and `a_cache_that_lags_makes_a_phone_neither_current_nor_its_clock_wrong` requires that it says so.

| Weighed on paper | Why not |
| --- | --- |
| Believe the cache's `Date` | A cache need not be trusted, and could then delay alerts under "Current" |
| Ask a relay for the time | She was promised that the phone reads from nowhere else |
| Have replicas sign a random number of hers, through the cache | It would work. But it is a new request that no cache can collapse, and that costs relays a signature for any stranger |

**Test.** `a_fast_clock_does_not_cut_a_phone_off_behind_a_cache` is expected to fail.

**Attempt.** [One patch](../../experiments/phone-rules/README.md) failed.
