# N36: a correction kept an expiry that she had cleared

**Found by** a model testing the console.

**How it showed.** The form showed no expiry, and the correction expired unsent.

**Cause.** A correction with no expiry takes over an open original's, and a draft could not say that it wanted none.

**Fix.** `never_expires` says so, and the console sends it when the field is empty. A null could not, since 0.4.0's programs send that for "not given".

**Cost.** A new field in a draft.

**Test.** `a_correction_can_do_without_the_expiry_*` in `worker/tests/corrections.rs`, and a step of the console's `colleagues.test.js`.
