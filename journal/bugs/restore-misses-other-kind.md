# A restored agent left out a correction of another kind

**Found** by a model that reviewed passing on. An alert went after a backup, and the desk corrected it to a kind outside her rule. The restored agent left that out, and members kept the earlier text.

**Cause.** It read the correction first, never saw the original, and could not know that this had gone.

**Fix.** The ledger hears every version. One of a kind that she passes on, from before the review, counts as one that members may have.

**Cost.** Such a correction also goes if the original never did.

**Test.** `a_correction_of_another_kind_follows_an_alert_that_went_after_the_backup`.
