# On a rota, a leader that had lost an agent and a replica kept the lead

**Found by** a model recording a load under faults. Of six replicas the leader had lost the agent and one replica, and the agent one other. Four reached each other and her, yet none of her alerts was saved in 75 s, in three runs of three.

**Cause.** A leader gave way only if a majority of all voters, counted among the peers that it hears, had her. The one that it could not hear was counted as lacking her.

**Fix.** Voters that are out of touch count as having her, and at least one that is in touch must say so. Whoever reaches a majority is then noticed by any leader.

**Cost.** Among five with two out of touch, one peer's word moves the lead. Asking for two there left seed 4 of the simulation stuck.

**Not taken.** Giving way for an agent whom any one replica has, with the word passed on once (experiments/any-replicas-agent). In the simulation it also serves an agent that reaches a single replica. But by reading, any one liar could then claim an agent that is off, and be handed the lead. It was not run on real processes.

**Tests.** `simulation/agents.rs`. [`agent-reaches-a-minority`](agent-reaches-a-minority.md) there is expected to fail. Without the fix 4 of its 64 random patterns of cuts are stuck.

**Later,** [detours](../detours.md) took the place of this rule.
