# Behind a cache, a phone whose uptime had gained said `CUT OFF` until it rebooted

**Found** by a model testing [an earlier fix](bug-phone-false-clock.md), before it was released. With a right clock and 22 s of gain, every run exited 3 and said `WRONG CLOCK`.

**Cause.** A cache's time counted only if it was no earlier than the last known time plus uptime. Once uptime was 2 s ahead, no time was ever stored again.

**Fix.** That floor is now the earliest that the time can be: no later than the phone's clock if that was right when the time was learnt, and otherwise less 200 parts in a million of its age.

**Cost.** If a right clock is then set back, a lagging cache can make the figure for its error too small, as in 0.4.0.

**Test.** `uptime_that_has_gained_does_not_cut_a_phone_off_behind_a_cache`, which failed before the fix.
