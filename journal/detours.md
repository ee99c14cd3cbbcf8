# Going round a cut link

## The problem

Four open bugs had one cause: two parties could not reach each other, though both reached a third.

| Bug | The cut |
| --- | --- |
| [`agent-reaches-a-minority`](bugs/agent-reaches-a-minority.md), [`leader-lacks-an-agent`](turn-in-the-log.md) | An agent and the leader |
| [`star-majority`](bugs/star-majority.md) | Two followers, who need each other's confirmations |
| [`new-replica-drops-followed-pages`](bugs/learner-stale-current.md) | The leader and a new replica |

Earlier fixes moved the lead to a replica with better links. That cannot serve two agents who reach different replicas, and it lets any agent's links move the lead.

## The options

Only the last was built. The others were weighed on paper.

| Option | Why, or why not |
| --- | --- |
| Signed offers and confirmations, passed on by followers | One change for each kind of message. Each needs a guard against replays, and offers need sealing. The leader must also learn who has which agent, or it cannot know whom to wait for |
| One sealed envelope for any frame | A replay guard needs either clocks, which may be wrong, or a handshake, which is TLS again |
| Every offer by two paths | A silent cut would cost nothing. But every agent's upload doubles, for a rare fault |
| The go-between as a TCP proxy | Each try costs a handshake of about 2 KB before it learns that the target is dead. With a tenth of a country's relays down, 24,000 links try at once. Both hops would also lose QUIC |
| **A pipe inside the links that exist, with the ends' own TLS through it** | A failed try is two short messages. Nothing above the links changes, so every kind of message is covered, later ones too |

A detour is a link like any other, so the rules for columns stand as they are. An offer goes once, on one link, and only a receipt settles it. The go-between sees no column.
It learns that the path is cut, and sizes and times that do not depend on alerts.

## The choices

- **Begin before the link is dead.** Silence ends a link after 5 or 6 s. A detour is sought once an echo is half a second overdue, and given up if the peer is heard first. A paused or crowded peer answers its direct link first, so it causes no move.
- **Only links of 3 s or older carry detours.** Otherwise an agent who wakes would make many links twice, on a connection that may be thin, and so would everyone when a relay restarts.
- **Only relays that share a shard with the target are asked,** one at a time, slowing to one in 3 s. If any replica can serve her it is among them, and 119 would take minutes to try.
- **Credit for each hop.** A go-between reads no faster than it can pass on, so it never has to drop, and a slow target holds up only its own pipe.
- **Go-betweens take turns by the minute.** One can tell an offer from an echo by its size, and delay only offers. A change drops what is in flight, so it can cost a turn.

## What we had wrong

We expected detours to end all four bugs. The new replica's test did pass, but only because its copy filled before the version took effect. A relay now also serves the pages that it followed until its copy has them, and gives 503 for older ones.
`fed repair` read a replica's head as what its disk holds, so it now goes by the replica's own report too.

## What is left

- A silent cut takes about 3 s to go round, by the timers. A turn in that time is lost, which at the whole pace is up to half a cycle.
- Two cuts in a row are not bridged, and a shard of one replica has no go-between.

## Tests

`crates/link/src/endpoint/detour/tests.rs` has the move, the return, a go-between that answers for the target, and the bounds. `regressions/replication/cuts.rs` and `learner.rs` play the bugs on real processes.
The simulations have no links. That of rounds stands in for a detour by linking again after 650 ms, so it shows only that the rota then loses no turn.
