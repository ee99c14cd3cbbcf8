# Open: a shard of two stops if one clock is slow and the other relay reboots

**Found** by a model that tested the relays. Two relays run well beside one slow clock, by the time that their logs show. When the relay with the right clock reboots, the shard stops until the other's is mended. No alert is lost.
A shard of six stops in the same way after a power cut, while two replicas stay down and two of the other four are slow.

**Cause.** The leader's log does not show how long the reboot took, and two clocks have no majority. Its follower would take the round, by its own log's time, but does not say so.

| Cure, on paper | Against |
| --- | --- |
| The leader goes by its own clock | If that is the wrong one, it logs a round from the future, which blocks both logs |
| Replicas report their log's time as their clock | After clocks that were ahead are mended, the shard could no longer go back |
| Replicas report both times | It changes the messages between relays. It has not been tried |

**Test.** `a_pair_goes_on_beside_a_slow_clock_when_the_other_reboots`, which is expected to fail.
