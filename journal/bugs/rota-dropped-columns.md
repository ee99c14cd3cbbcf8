# New: on a rota one replica could silence an organizer, and her status passed

**Found** by a model reading the agent's invites for the change of default, and shown in the simulation.

| One altered replica | What happened | Now |
| --- | --- | --- |
| Leads, and drops her columns or loses her rounds | Offers and receipts both flowed, so the status had no problem | `left_out` after three of six turns |
| Leads, and invites her with no lanes | The empty offers counted as turns | The invite is refused, and the shard is reported as stalled |
| Does not lead, and invites her to each round before the leader does | She answers a round once, so it got all her offers | After three drops running it gives way to any replica that has dropped fewer |
| Calls her offers late | She cut her lanes in every shard, and blamed her link | It takes a second relay's complaint, unless she offers to no other |

**Cause.** Only a committee's receipt says whose offers counted, and the rules that took two relays' word took one on a rota.

**Fix.** Her links keep each offer until its receipt, and look for every column, cover too. So what they do next does not follow the alerts.
All that one stall cost counts as one drop, or an outage would have been blamed on the leader for four more turns.

We set aside answering every replica that invites her: the real columns can go to only one, and a liar would still have been first.

**What remains.** A leader can keep her out of the shards that it leads, and she is told. One that drops two turns in six, or gives her fewer lanes, only slows her, and she is not.

**Cost.** A hash for each column offered. If a replica that was passed over does come to lead, she can lose one turn.

**Tests.** `rota::` in the simulation, whose three tests of an altered replica failed first, and `lantern check impostors`.
