# A desk's correction missed some who had the alert

**Found** by a model that tested the agent, and for erased copies by a model that reviewed passing on. A follower corrected her copy for more people, and the desk's next correction went only to the first audience. If she had erased her copies, it went to the rule's group as that was then. Her own correction from a terminal could also override the desk's unseen.

**Cause.** The copy was an ordinary correction, which keeps to one audience's line. Erasing a series forgot its holders, and a copy counted as her own writing.

**Fix.** A copy corrects the whole series, for all who may hold any version or are due one. Before an erasure the ledger notes who those are. A copy is never taken to be hers.

**Cost.** Who had an erased copy is kept for up to 30 days, without its text.

**Test.** `a_desks_correction_reaches_those_whom_her_own_added_or_was_to_add`, `it_reaches_them_and_nobody_else_whichever_versions_she_has_erased` and `she_cannot_correct_her_copy_without_having_seen_the_desks_correction`.
