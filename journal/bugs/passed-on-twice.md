# A desk's words went a second hop as the follower's own

**Found** by a model that tested the agent. A follower marked her correction of a desk's alert. The desk's next correction then left her agent marked and with no credit.

**Cause.** Inheriting a mark overwrote the credit.

**Fix.** A copy is never marked. Marking her own correction of one is refused, since her followers would never get the desk's next word.

**Cost.** She must write a new alert for her own followers.

**Test.** `a_copy_says_whose_it_is_is_never_marked_and_her_own_correction_of_it_is_hers`.
