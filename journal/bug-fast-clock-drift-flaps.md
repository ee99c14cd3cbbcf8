# A phone with a wrong clock flapped between `CUT OFF` and current once its uptime had gained 10 s

**Found** by a model testing the phone, with every page on time. 0.4.0 did the same from 12 s.

**Cause.** Drift was undone only by a clock that was right, and the reader tells the time again too late.

**Fix.** A wrong clock does as well, less its known error, under the same conditions. It costs a write for each 2 s of drift.

**Test.** `uptime_that_gains_during_a_run_does_not_cut_off_a_phone_whose_clock_is_wrong`.
