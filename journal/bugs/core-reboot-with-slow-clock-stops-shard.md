# A needed replica that rebooted with a slow clock stopped its shard

**Found by** a model testing the core.

**Cause.** A follower refuses a round that is ahead of both its clock and its log's time. The log's time does not count a reboot, so every round looked early.

**Fix.** A replica whose clock is behind its own committed rounds goes by the shard's median.
That left `clock-slow-by-less-than-a-reboot`, which the log cannot show. So the median also counts until the clock has once been level with a majority's.

**Cost.** Such a replica no longer vetoes a round from the future by itself.

**Tests.** Two in `simulation/wrong_clocks.rs`, which both failed first.
