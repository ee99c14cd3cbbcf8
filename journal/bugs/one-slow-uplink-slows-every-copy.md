# One slow relay slowed every copy in its shards

**Found by** a model testing [the fix that caused it](core-catch-up-fills-slow-uplink.md).

**How it showed.** At the light pace, with one relay of 30 Mbit/s among five of 1,000, a wiped fast relay copied 15.6 MB in 22 s. Before that fix it took 1.6 s.

**Cause.** All followers were asked at once, and the slowest set the speed for all.

**Fix.** `fast_peers` leaves out those so slow that the rest send more without them. They are asked last, and at their own speed.

**What is left.** A fast peer that fails to answer goes behind the slow ones, so that copy can still be slow.

**Test.** `one_slow_uplink_does_not_slow_a_copy_from_fast_peers`.
