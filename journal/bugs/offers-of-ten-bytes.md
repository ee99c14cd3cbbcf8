# Replays had offers of 10 bytes, and passed

**Found by** the model that took [the figures of 0.8.0](../figures-of-0.8.0.md#seen-and-not-traced), and again by one that ran replays of its own. Five replays of the city had such offers, two of them on a quiet machine.

**Cause.** An offer of 10 bytes has no channel. Most of a city's organizers have one channel, which is rationed in four parts, so the very first halving makes every other offer of hers empty. That took only two relays that called over a quarter of her offers late within 8 s, whatever had held them up.
The sizes were counted from each agent's start. So they included the set-up, in which 300 agents enrol 3,000,000 people on every core, and one agent that was late then was enough.
We found this by reading. The five runs kept no times for their offers, so we cannot say whether theirs came in the set-up or in the surge. No replay could fail for them, since the sizes were only printed.

**Fix.** Lateness [no longer costs channels](thin-after-a-stall.md). An agent counts each offer that has another size than the last for its shard. A replay with no fault and no privacy budget is wrong if there is one after its start.

**Test.** `an_offer_may_change_size_only_after_a_fault`.
