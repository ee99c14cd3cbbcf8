# Three silent relays stopped all enrolment from the drop

**Found by** a model reviewing [the fix for answers behind dead relays](answer-behind-dead-relays.md), whose cost it was. A city is meant to work with five relays silent.

**Cause.** A reply had three copies, so three unread drops could hide the owner's answer to a slip.

**A first fix was undone.** With eight relays or more a code had six copies, and the agent did without five drops. [The patch](../../experiments/six-copies/six-copies.patch) is kept. A model testing it had a second phone take her slip unasked, in two ways:

- She joined while five relays of eight were down, so only three had her reply, and her phone said that it was posted. Those three then went down.
- Her phone was of 0.6.0, which posts three copies. No agent can know that of a reply that it has not seen.

**Fix.** The phone's copies and the agent's reads are [quorums that meet](../drop.md#how-many-copies). A phone with too few copies says that it is waiting, and tries every 30 s.
Older phones are no longer supported. One that is upgraded within days of joining adds the copies that it lacks.

**Tests.** `whichever_relays_are_dead_no_later_answer_passes_a_posted_one` and `a_code_is_posted_once_it_has_all_its_copies_and_as_soon_as_few_enough_relays_are_dead` are seeded.
`a_reply_waits_for_one_fetch_of_each_drop_and_not_long_for_dead_relays` bounds the wait, and `five_silent_relays_stop_no_join_and_hide_no_earlier_answer` runs on real processes.
