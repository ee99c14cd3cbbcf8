# A scheduled correction outranked one that was written after it

**Found by** a model testing random edits and corrections against real phones.

**How it showed.** "Tuesday" was scheduled for all, and then a keyed "Wednesday" for Ana. Her phone marked Wednesday as corrected, and Tuesday as right.

**Cause.** The list of keyed versions that a correction outranks is made when it starts, and had all that the series had by then.

**Fix.** It has only those that come before it in the series.

**Test.** `a_scheduled_correction_does_not_outrank_one_that_was_written_after_it`.
