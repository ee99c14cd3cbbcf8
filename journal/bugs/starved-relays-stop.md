# Relays that are short of processor time stop, and do not only slow down

**Found by** a model that restored a weakened test, in the simulation of rounds.

**How it showed.** The test's speeds had been set for a committee, which needed 110 frames a second. A rota needs 22, so they no longer starved it. With eight relays and twelve organizers:

| Frames a second | 25 | 20 | 15 | 10 |
| --- | --- | --- | --- | --- |
| Rounds with a page | 100% | 90% | 4% | 0% |
| New leaders in a minute | 0 | 17 | 18 | 1 |

**Cause,** by reading. A leader invites for every round however late the last one was. Offers and the replicas' messages wait in one queue, so rounds expire and leaders are replaced.

**Open.** No fix has been tried. The full pace returns within 14 s of the strain's end.

**Test.** `relays_short_of_processor_time_slow_down_and_do_not_stop` is expected to fail.
