# Clocks that were ahead together stopped a shard, and its repair voided saved pages

**Found by** a review, and shown by a model that checked records.

**Cause.** A shard's rounds had to rise, so pages from the future blocked every round before them. `fed repair` went on from the first such page, and made the rest void. An alert on them reached an absent phone only if its agent ran again.

**Fix.** The shard goes back by itself within a day, and a repair keeps every page. [The design](../going-back.md) has the options. An error that crosses midnight [still stops the shard](clocks-ahead-past-midnight.md).

**Tests.** `simulation/mended_clocks.rs` in the replica, and three tests on real processes in `regressions/administrator/clocks.rs`. The simulation's first test failed before the fix. The others were written with it.
`a_shard_whose_clocks_were_all_ahead_waits_until_that_time_comes` required the stall, and is gone.

**Cost.** A new kind of log entry, which relays of 0.6.0 do not take. A phone of 0.6.0 refuses the page that goes back, until it is upgraded. If a majority's clocks fall behind together, the shard follows them, and agents send nothing until they are mended.
