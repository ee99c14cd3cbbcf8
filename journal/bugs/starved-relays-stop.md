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

**Fix.** A real relay now has that order of service, measures its lag, and skips rounds. [The journal](../starved-relays.md) has the design and the figures.

With half of the time that they need, real relays at first published only 11 to 26% of their pages. [Later changes](../slow-leaders.md) took that to over 40%.

**Tests.** `relays_short_of_processor_time_slow_down_and_do_not_stop` has its old limits, and now also demands that the pages hold their offers. `relays_that_get_a_seventh_of_the_processor_go_on_saving_alerts` runs real processes, and [at first failed at times](starved-shard-stalls.md).
