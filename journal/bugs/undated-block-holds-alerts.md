# A block that could not be dated held wanted alerts back

**Found by** a model testing [the rule for blocks](../when-a-block-begins.md). No release had it.

**How it showed.** Behind a cache, with a fast clock, she blocked and unblocked while the phone was off. Alerts from before and after never came.

**Cause.** They waited for the time, which [such a phone never learns](fast-clock-behind-cache.md).

**Fix.** Once it has caught up, it takes the present to lie between the newest page and its own clock. Only alerts that the block still surely covers go on waiting.

**Test.** `a_phone_that_never_learns_the_time_shows_what_was_sent_outside_the_block`.
