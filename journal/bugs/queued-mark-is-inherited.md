# Open: a correction takes the mark of a version that was queued and never left

**Found** by a model that tested desks. With no relay in reach, she sent a marked alert, and corrected it with a private note that had no mark. The first reached nobody, and the note went to her followers' members. The preview and the answer did say that it was marked.

**Cause.** All the recipients of a queued alert count as holding it, since an offer may be on its way at any moment.

**The untried cure** is to refuse such a correction unless it says whether it is marked. Dropping the mark unasked would lose the warning, and a draft cannot yet tell `false` from no answer. Until then, cancel the first.

**Test.** `a_mark_that_was_only_queued_is_not_inherited`, which is expected to fail.
