# Behind a cache, a fast clock gives a false `CUT OFF` (open)

**Found by** a review of the documented limits.

**How it shows.** A phone that reads from a cache, with a clock that is 14 s fast or more, can say `CUT OFF` while it gets every page.

**Cause.** A cache cannot tell her the time, so by her own clock the newest page looks old.

**Not attempted.** There was no time for a fix.

**Test.** `a_fast_clock_does_not_cut_a_phone_off_behind_a_cache` is expected to fail.
