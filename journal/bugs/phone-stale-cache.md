# N100: behind a stale cache a phone said "Up to date"

**Found by** a model testing the phone.

**How it showed.** A cache kept an old head. The phone called its right clock fast and itself current, and lacked an alert.

**Cause.** The cache stood in for a majority of the replicas, whose word excuses late pages as a fast clock.

**Fix.** What a cache suggests still paces the reader, but a fast clock is never reported to the keeper on its word. The keeper then judges certified pages by the phone's own clock, or by the time that relays bore out since its last restart.

**Cost.** A phone whose clock really is fast says `CUT OFF` behind a cache, and still gets its alerts. Not changed: a relay that makes the link look full still puts off the replicas' opinions until the next check.

**Test.** `a_cache_that_lags_makes_a_phone_neither_current_nor_its_clock_wrong`.
