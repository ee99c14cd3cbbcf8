# Behind a cache, a phone whose uptime had gained said `CUT OFF` until it rebooted

**Found** by a model testing [an earlier fix](phone-false-clock.md), before it was released. With a right clock and 22 s of gain, every run exited 3 and said `WRONG CLOCK`.

**Cause.** A cache's time counted only if it was no earlier than the last known time plus uptime. Once uptime was 2 s ahead, no time was ever stored again.

**Fix.** That floor is now the earliest that the time can be: no later than the phone's clock if that was right when the time was learnt, and otherwise less 200 parts in a million of its age.

**Cost.** If a right clock is then set back, a lagging cache can make the figure for its error too small, as in 0.4.0.

**Test.** `uptime_that_has_gained_does_not_cut_a_phone_off_behind_a_cache`, which failed before the fix.

## With a clock that had been wrong

The floor still outweighed a clock that was wrong when the time was learnt and had been set right since, if uptime then jumped by more than drift. Any clock that has been set since now counts as perhaps right, at the same cost.
The test is `uptime_that_has_gained_does_not_outweigh_a_clock_that_was_set_right_behind_a_cache`.

## The same within one run

A second tester found that a phone which kept running behind a cache was cut off once its uptime had gained 14 s, as in 0.4.0. The reader's clock runs on uptime, so it seemed fast, and a cache cannot bear that out.

The keeper now goes back to the wall clock if that was right, a new page still fits it, and the gain is no more than 10 s and drift. A clock that is set back fails the second or the third.
The test is `uptime_that_gains_during_a_run_does_not_cut_a_phone_off_behind_a_cache`.
