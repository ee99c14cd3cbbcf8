# Relays that are short of processor time stop, and do not only slow down

**Found by** a model that restored a weakened test, in the simulation of rounds.

**How it showed.** The test's speeds had been set for a committee, which needed 110 frames a second. A rota needs 22, so they no longer starved it. With eight relays and twelve organizers:

| Frames a second | 25 | 20 | 15 | 10 |
| --- | --- | --- | --- | --- |
| Rounds with a page | 100% | 90% | 4% | 0% |
| New leaders in a minute | 0 | 17 | 18 | 1 |

**Cause,** by reading. A leader invites for every round however late the last one was. Offers and the replicas' messages wait in one queue, so rounds expire and leaders are replaced.

**An attempt,** in the simulation's shell alone, is in `experiments/starved-relays`. Each figure is one run at the whole pace: rounds with a page, and new leaders.

| Change | At 16 frames a second | At 8 |
| --- | --- | --- |
| None | 5%, 10 | 0%, 0 |
| A leader begins no round while its queue holds 100 ms of work | 63%, 29 | 0%, 1 |
| That, and offers wait behind all other frames | 100%, 0 | 32%, 0 |
| Only the second | 100%, 0 | 100%, 0 |

The last two meet the test's limits, and were not taken. The last cannot have handled all those rounds' offers, and the test counts a page without them too. A real relay also has no single queue to reorder, so the product would be as it is.

**Open.** The next step is to measure a real relay under a processor quota. The full pace returns within 14 s of the strain's end.

**Test.** `relays_short_of_processor_time_slow_down_and_do_not_stop` is expected to fail.
