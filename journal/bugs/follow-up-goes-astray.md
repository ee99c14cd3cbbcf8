# A follow-up went to other people than the first alert

**Found by** a model testing the agent's interface.

**How it showed.** An alert was scheduled for `recipients_of` another, whose audience then changed. If the first was erased, or corrected before its time, the follow-up went to the audience of long before.

**Cause.** With the first alert gone or ended, only the last stored look at the roster was left.

**Fix.** `recipients_of` follows a correction that took an unstarted alert's place. Before any erasure, each scheduled follow-up stores whom it is for by then, and names that correction.

**Cost.** An erasure reads every scheduled alert.

**Test.** `a_follow_up_goes_to_those_who_got_the_first_though_that_is_corrected_or_erased`.

**What that fix broke** (`erasure-drops-follow-up`, found by a model testing it). It stored only those with a phone, so someone who was between phones never got the follow-up. An import or an edit after the erasure did the same.
All three now store her too. So the count of a follow-up that is cancelled after that may include people with no phone. The test is `a_follow_up_reaches_someone_who_was_between_phones_when_the_first_was_erased`.
