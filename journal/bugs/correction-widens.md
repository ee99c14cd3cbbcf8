# A correction went beyond the audience of the version that it corrected

**Found by** seed 2004 of the life of a series, in a sweep of fresh seeds.

**How it showed.** A scheduled correction was replaced by one for half of the people. A correction of that went to all.

**Cause.** What replaces a scheduled version kept that one's audience for later corrections, even if it named its own.

**Fix.** It keeps that only if it names none, as for a queued version.

**Test.** `an_audience_that_replaces_a_scheduled_corrections_holds_for_later_ones`.

The same sweeps found two faults of the model, whose seeds are pinned too. It let a renamed group in once its old name was used again, and took a form for current after a phone had come and gone.
