# A correction took the mark of a version that was queued and never left

**Found** by a model that tested desks. With no relay in reach, she sent a marked alert, and corrected it with a private note that had no mark. The first reached nobody, and the note went to her followers' members.

**Cause.** All the recipients of a queued alert count as holding it, since an offer may be on its way at any moment. The mark went by that guess. So it did for a cancelled alert whose offers had no answer, or were forgotten in a crash.

**Fix.** A correction takes the mark unasked only from a version that is saved for a follower. Where one only may have it, a correction with no mark is refused with 409, and she marks it or writes a new alert.
Leaving it unmarked was the other choice. An offer that was under way would then leave followers' members with the wrong text, and nobody would be told.

**Cost.** A program that corrects a marked alert within a round or two of sending it must say `pass_on`. The console always does.

**Tests.** `a_mark_that_no_receipt_bears_out_is_not_inherited`. The one world fails a correction that takes the mark of a version which is saved for nobody.
