# One slow clock stopped a shard after a power cut

**Found** by a model that tested the relays. The power failed at all four relays. One stayed down, and one came back with a clock 20 s slow. The other three elected a leader, which made no page until the clock was mended.

**Cause.** A leader proposes a round only once a majority's clocks have reached it, or its log's time has. With a bare majority the first is the slowest clock. The second does not count a reboot, and only a commit brings it forward.
[Followers had been mended](core-reboot-with-slow-clock-stops-shard.md) for the same reason, and the leader had not.

**Fix.** The leader reckons as its followers do. A peer whose clock has never kept up since the leader's start counts as showing the time that most clocks show. One that has kept up still counts by its own, so a right clock can still refuse two that jump ahead.

At first, keeping up was judged by most clocks too. A model that tested that found that two slow clocks among the first four of six then counted for good. A tie now goes to the later half.

**Cost.** If three replicas of four reboot and two come back equally fast, the shard takes their time. Nothing tells that from one slow clock.

**Test.** `nor_does_a_minority_of_slow_clocks_after_a_power_cut_everywhere`. [A shard of two](pair-stops-beside-slow-clock.md) can still stop.
