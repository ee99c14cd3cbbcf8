# A phone with a wrong clock flapped between `CUT OFF` and current once its uptime had gained 10 s

**Found** by a model testing the phone, with every page on time. 0.4.0 did the same from 12 s.

**Cause.** Drift was undone only by a clock that was right, and the reader tells the time again too late.

**Fix.** A wrong clock does as well, less its known error, under the same conditions. It costs a write for each 2 s of drift.

A first try asked that this clock be no earlier than the page. It still flapped in one run of three, which began on a busy machine. The error had been learnt from a page that took 50 ms, so by all signs quicker ones seemed to come from the future. The clock may now be 2 s behind the page.

**Test.** `uptime_that_gains_during_a_run_does_not_cut_off_a_phone_whose_clock_is_wrong`.
