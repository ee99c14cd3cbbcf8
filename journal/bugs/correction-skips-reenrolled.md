# N33: someone who was shown an alert, cut off and enrolled again got no correction

**Found by** a model testing the whole system.

**How it showed.** Her phone kept the wrong text, unmarked, and `may_have` was 0.

**Cause.** Whoever lost her phone was taken out of all of the alert's sets. With her bucket gone, an unanswered cohort's record no longer counted for her either.

**Fix.** If she may have it she stays in a set of former recipients, which `may_have` and the [series](../series.md) count.

**Cost.** None.

**Test.** `worker/tests/life/series.rs`.
