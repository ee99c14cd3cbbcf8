# On a rota, an agent that reaches only a minority of the replicas sends nothing

**Found by** a model fixing [a leader that had lost an agent](leader-without-agent.md). On real processes an agent reached two followers of six. In 60 s the shard made 30 pages, and her urgent alert was not saved.

**Cause.** Only the leader takes offers, and it gives way only for an agent whom a majority may have.

**Tried, and not kept** (experiments/stall-rules). Both rules ask for two peers' word, so one liar's claim moves nothing. Neither changes a message.

- *Reluctant:* a replica is reluctant if it lacks an agent whom two peers have.
- *Richer:* a leader hands over to a peer that for 5 s has had all its agents and one more, and does not hand back to a first replica that has fewer.

Each cell is of 16 simulated shards of six, with a second organizer, over 60 s:

| She reaches | As it is | Reluctant | Richer |
| --- | --- | --- | --- |
| Two replicas | Served in 5 | 16 | 16 |
| Two of a connected majority, with other links cut | 6 | 12 | 14 |
| Two outside that majority | 2 | 4 | 5 |
| One | 3 | 3 | 3 |
| The two that the other organizer does not | 0, and the other has 1,916 pages | 16, and the other has 1,287 | 0, and the other has 1,916 |

The first takes a third of the pages from an organizer who does reach a majority, and moves the lead every 10 s.

The second cost no pages. On real processes it saved her alert in 17.5 s with two replicas in reach, and not in 60 s with one. It mends one case of several, by a second way of choosing leaders that any one agent's links can set off.
By reading, each handover also moves the rota's place, and so the others' turns. It was not run with a city's agents coming and going, nor beside 0.4.0, whose replicas name no agents.

**Fix.** Her link to the leader now passes through a follower: see [detours.md](../detours.md).

**Test.** `an_agent_that_reaches_only_one_follower_is_served_by_the_same_leader`, on real processes.
