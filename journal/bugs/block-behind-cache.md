# Behind a cache, a block can begin at the wrong time

**Found by** the model that fixed [fast-clock-puts-block-off](fast-clock-puts-block-off.md).

**How it shows.** With a fast clock, blocked alerts from before a restart are shown. Behind a cache that lags, an unread alert from just before her block waits.

**Cause.** The phone is never told the time, and [a fast clock looks like a lag](fast-clock-behind-cache.md).

**Attempt.** [One patch](../../experiments/phone-rules/README.md) failed.

**Fix.** [A block is now a switch with no dates](../blocks-and-households.md), and what is read during it is kept apart.

**Test.** `what_is_read_during_a_block_is_kept_apart_whatever_the_clocks_say`.
