# A liar that shows the true word of a crowd holds a phone for over a minute

Open, as `liar-shows-a-crowd`.

**Found by** reading the code of [the queue for crowds](../crowds-at-the-door.md).

**Cause.** While a majority's words last, a phone keeps to one queue and dials one more replica each minute. A liar that she dials can pass those words on, and never let her in.
She then loses a minute, and up to 20 s more if the last word outlasts the liar. With a second liar she can lose a second minute.

**What it takes.** A majority of her replicas must truly sign. They do in a real crowd, in which an honest queue can take as long. Strangers can also make them sign:

- with about 50 stalled connections at each, from 16 or more networks;
- or by holding three quarters of the connections of each, which one address can do, so that their further dials are turned away.

**Why it is open.** A phone that joins more queues sooner is what collapsed the relays. A word could say how long a new network would wait, so that she leaves a queue that takes much longer. We have not built that.

**Tests.** `a_liar_that_shows_the_true_word_of_a_crowd_cannot_make_a_phone_wait` is the expected failure. `no_relay_says_that_it_is_crowded_for_a_few_networks_callers` and `one_liars_word_of_a_crowd_does_not_let_another_withhold_pages_for_ever` keep it within these bounds.
