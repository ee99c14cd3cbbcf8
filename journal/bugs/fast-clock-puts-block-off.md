# Behind a cache, a fast clock put a block off

**Found by** a model testing the fix for [undated-block-holds-alerts](undated-block-holds-alerts.md). No release had it.

**How it showed.** Her clock was an hour fast, and she read through a cache. An alert that was sent 8 s after she had blocked its organizer was shown.

**Cause.** Such a phone never learns the time. That fix began the block at the latest time that it could have, which was by her clock.

**Fix.** The block begins by the newest page's time, if that is earlier. Alerts that it covers wait. None is skipped until the time is known.

**Cost.** [A cache that lags looks the same](fast-clock-behind-cache.md). An unread alert that was saved within that lag before her block waits until the cache catches up.

**What is left.** After a restart, the block begins by her clock or at the restart, whichever is earlier. Blocked alerts from before then can come.

**Test.** `a_fast_clock_behind_a_cache_does_not_put_a_block_off`.

**Since 0.8.0** [a block has no dates](../blocks-and-households.md), so this fix and its tests are gone.
