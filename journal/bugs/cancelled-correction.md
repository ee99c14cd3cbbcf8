# N32: correcting a cancelled correction missed most who had the wrong text

**Found by** a model testing the console.

**How it showed.** It went to one person of eleven. The original also read as corrected by a correction that nobody had.

**Cause.** It was for those who had that one version.

**Fix.** It is for those of the same audience who may have any version of the [series](../series.md). One that was given up unsent is not listed as a correction.

**Cost.** Whom an erased version was for is kept until its whole series is erased.

**Test.** `worker/tests/life/series.rs`; `correcting_a_cancelled_correction_*` in `worker/tests/corrections.rs`, and a step of the console's `colleagues.test.js`.
