# Three silent relays stop all enrolment from the drop (open)

**Found by** a model reviewing [the fix for answers behind dead relays](answer-behind-dead-relays.md), whose cost it was. A city is meant to work with five relays silent.

**Cause.** A reply has three copies, so three unread drops could hide the owner's answer to a slip.

**A fix was undone.** With eight relays or more a code had six copies, and the agent did without five drops. [The patch](../../experiments/six-copies/six-copies.patch) is kept. A model testing it had a second phone take her slip unasked, in two ways:

- She joined while five relays of eight were down, so only three had her reply. Those three then went down. Starting at eleven relays would cure this.
- Her phone was of 0.6.0, which posts three copies. No agent can know that of a reply that it has not seen.

A stranger who gets her alerts is worse than a wait, during which codes can be entered by hand. A time limit on the wait has the same fault.

**Left to try.** Six copies once a change of format has shut out phones of 0.6.0. Or show the organizer the answers that wait, so that she can accept them.

**Test.** `five_dead_relays_of_a_city_hold_no_reply_up`, expected to fail.
