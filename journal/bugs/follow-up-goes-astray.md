# A follow-up went to other people than the first alert

**Found by** a model testing the agent's interface.

**How it showed.** An alert was scheduled for `recipients_of` another, whose audience then changed. If the first was erased, or corrected before its time, the follow-up went to the audience of long before.

**Cause.** With the first alert gone or ended, only the last stored look at the roster was left.

**Fix.** `recipients_of` follows a correction that took an unstarted alert's place. Before any erasure, each scheduled follow-up stores whom it is for by then, and names that correction.

**Cost.** An erasure reads every scheduled alert.

**Test.** `a_follow_up_goes_to_those_who_got_the_first_though_that_is_corrected_or_erased`.
