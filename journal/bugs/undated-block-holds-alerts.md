# A block that could not be dated held wanted alerts back

**Found by** a model testing [the rule for blocks](../when-a-block-begins.md). No release had it.

**How it showed.** Behind a cache, with a fast clock, she blocked and unblocked while the phone was off. Alerts from before and after never came.

**Cause.** They waited for the time, which [such a phone never learns](fast-clock-behind-cache.md).

**Fix.** Once it has caught up, it dates her words by the newest page, and keeps no such date. Only alerts that the block then covers go on waiting. Going by her own clock [put blocks off](fast-clock-puts-block-off.md).

**Test.** `a_phone_that_never_learns_the_time_shows_what_was_sent_outside_the_block`.

**Since 0.8.0** [a block has no dates](../blocks-and-households.md), so this fix and its tests are gone.
