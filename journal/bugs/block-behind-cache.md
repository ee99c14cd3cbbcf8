# Behind a cache, a block can begin at the wrong time (open)

**Found by** the model that fixed [fast-clock-puts-block-off](fast-clock-puts-block-off.md).

**How it shows.** With a fast clock, blocked alerts from before a restart are shown. Behind a cache that lags, an unread alert from just before her block waits.

**Cause.** The phone is never told the time, and [a fast clock looks like a lag](fast-clock-behind-cache.md).

**Tests.** `behind_a_cache_a_block_by_a_fast_clock_outlasts_a_restart` and `behind_a_cache_that_lags_an_alert_from_before_a_block_is_shown` are expected to fail.

**Attempt.** [One patch](../../experiments/phone-rules/README.md) failed.
