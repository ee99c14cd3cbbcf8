# After K12 and N100: relays that lagged made a right clock wrong, and a slow one cost weeks of pages

**Found by** a model testing the phone's fixes, as leads.

| How it showed | Cause | Fix | Test, in `simulation::clocks` |
| --- | --- | --- | --- |
| A false `WRONG CLOCK` | With the others down, the lag of the replicas that were left was taken for the clock's error | A fast clock is reported only if a majority's newest page fits that error. Otherwise the phone asks again, on a full link too | `relays_that_lag_while_the_others_are_down_…` |
| Behind a cache, a slow clock's figure was 27 s off, and the phone was current | The cache's newest page replaced the time that relays had borne out | It counts only if it is no earlier | `a_cache_that_lags_does_not_change_…` |
| A new phone that was 20 days slow read 20 days, and said `MISSED` | Its time of joining was taken as its clock gave it | The clock's present error is taken off, unless it has gone back since, or the invitation is from a fast clock | `a_new_phone_whose_clock_is_weeks_slow_…` |

**Cost.** A phone whose clock is fast says `CUT OFF` while it reaches no majority, and still gets its alerts.

**Not changed.** A phone that has only ever read from a cache cannot tell its lag from a clock that is less slow. One whose slow clock is set right between joining and its first run still reads back to the time that it noted: that looks just like a right clock and an invitation from a fast one, where starting later loses alerts.
