# A liar adds over a minute to a long queue

Open, as `liar-beside-a-long-queue`. It is what [a second opinion](../crowds-at-the-door.md#a-liar-that-shows-a-crowd) left.

**Cause.** Once two replicas have shown her a majority's words, a phone keeps only her first place, unless the second is near. She joins another queue after a minute.
If her first place is a liar's, she loses that minute, and up to 20 s more if the last word outlasts the liar. With a second liar she can lose a second minute.

**What it takes.** A majority of her replicas must truly sign that they are crowded. The second replica that she dials must also do one of these:

- have over five windows of callers ahead of her, which it reckons as 5 s. An idle relay that is still widening its window takes much less;
- let nobody in, or turn her away;
- lie too.

Strangers on networks other than hers need callers from over 160 networks at each replica for the first. A true crowd behind her own carrier needs no help.

**Why it is open.** To lose nothing to a liar she must hold two places, and phones that held several are what collapsed the relays. A signed ticket that keeps her place without a connection would do. We have not built that.

**Test.** `nor_can_one_add_to_a_long_wait_at_the_others` is the expected failure. `one_liars_word_of_a_crowd_does_not_let_another_withhold_pages_for_ever` bounds the wait.
