# A reply that had waited was posted after she left

**Found by** a model testing recent fixes.

**How it showed.** A member joined while offline, then left by hand. When her phone next posted codes, the old reply went and undid her opt-out.

**Cause.** An earlier fix kept unposted codes while she carries hers. A leave code that she carries is never posted, so the reply went alone.

**Fix.** Leaving by hand takes the replies of the enrolments that end out of the postbag.

**Cost.** Those replies' repeats end too. That follows her own act, and nothing that the organizer did.

**Test.** `leaving_by_hand_takes_back_her_unposted_reply_and_no_other`.
