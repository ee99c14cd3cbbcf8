# A blocked organizer delayed a light reader's other alerts

**Found** by a model testing the fix for [N40](phone-misses-notice.md), before it was released. Five long texts from a blocked organizer held another's urgent alert for 125 s. 0.4.0 took 5 s.

**Cause.** That fix fetches a blocked organizer's columns, since one may be a notice. It moved her records back in the queue, and not the texts that they link to.

**Fix.** Every column that is wanted only for a blocked organizer comes after all others.

**Cost.** The phone still spends its spare fetches on her texts, and says `FETCHING` meanwhile.

**Test.** `all_that_a_blocked_organizer_sent_comes_after_all_that_others_sent_later`.
