# A needed replica that rebooted with a slow clock stopped its shard

**Found by** a model testing the core.

**Cause.** A follower refuses a round that is ahead of both its clock and its log's time. The log's time does not count a reboot, so every round looked early.

**Fix, in part.** A replica whose clock is behind its own committed rounds goes by the shard's median.

**Cost.** Such a replica no longer vetoes a round from the future by itself.

**Still open** as `clock-slow-by-less-than-a-reboot`: if the clock is slow by less than the machine was off, the log cannot show it. Always taking the median would end that, but one right clock could then no longer stop a liar beside fast clocks. That was not tried.

**Tests.** In `simulation/wrong_clocks.rs`: one that failed first, and an expected failure.
