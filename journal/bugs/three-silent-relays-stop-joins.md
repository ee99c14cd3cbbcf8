# Three silent relays stopped all enrolment from the drop

**Found by** a model reviewing [the fix for answers behind dead relays](answer-behind-dead-relays.md), whose cost it was. A city is meant to work with five relays silent.

**Cause.** A reply had three copies, so three unread drops could hide the owner's answer to a slip.

**Fix.** In a federation of eight relays or more, a code has six copies, and the agent does without five drops. A time limit on the wait would have brought the earlier bug back.

**Cost.** Twice the posts, and twice the replies for each agent to fetch and try. The drops of 48 relays hold 400,000 codes, and not 800,000.
A phone of 0.6.0 posts three copies. If those three relays fall silent before the agent has read them, another phone's answer to her slip is enrolled, and the organizer is asked once one returns. Five given relays of 48 have all three once in 1,730 times.

**Tests.** `five_dead_relays_of_eight_or_more_hold_no_reply_up_and_six_do` and `among_many_relays_no_five_have_all_copies_even_if_five_others_are_silent`.
