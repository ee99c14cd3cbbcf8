# A replica that had just caught up called its old head current

**Found by** a model running `lantern check --selection rota --seed 1002`. The bug has no number.

**How it showed.** 1.5 s after a restart, a replica answered `head` with 59 pages and `"current": true`, where its peers had announced 66 before it started. That request took 25 ms, and the next got 67.
The checker was right.

**Cause.** The server read the archive's range, and then asked whether the replica was current. The replica's thread shows all the pages that it has caught up on with one sync, and calls itself current straight
after. A request that lost its core between the two reads joined the old range to the new flag.

The first guess was the replica's own rule for being current. But that needs the leader's whole log applied and archived, and the simulation checks it at every step. The simulation reads both from one `Status`,
so it could not see this. A second guess was that the relay's follower vouched for a shard that the relay holds, but it follows no such shard.

**Fix.** The flag is read first. Pages only grow, short of a repair, so whatever is read afterwards is at least what the flag stood for. The same order was wrong in three more places:

| Place | What it could say | Test |
| --- | --- | --- |
| `head` | An old head is current | `a_replica_that_catches_up_during_a_request_does_not_call_its_old_head_current` |
| A light reader's digests, with a read from the disk in between | Current, with no more to come | `a_replica_that_catches_up_during_a_request_does_not_call_its_old_digests_current` |
| A replica's signed word | It has no page from an old number on | `what_a_replica_held_before_it_caught_up_is_not_current` |
| A replica that began with an empty disk | The shard has no pages | The same |

A feed's ticks and an agent's receipts already had the right order.

Each test has the replica catch up between the two reads, and failed with the old order. The first gave the record's answer. The race was not brought about again on real processes, so that it caused the one
recorded case is inferred from the code and the record's times.

**Cost.** A request that overlaps the moment of catching up is told "not current", once.
