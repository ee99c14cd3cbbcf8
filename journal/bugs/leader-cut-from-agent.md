# N82: on a rota, an agent that could not reach the leader saved nothing

**Found by** a model testing the replicated core.

**How it showed.** One cut path: 45 pages of filler in 90 s, and her urgent alert unsaved.

**Cause.** Only the leader takes offers, and filler counts as publishing.

**Fix.** Each second a rota's replicas tell each other which agents are linked to them, a bit for each. One that for 5 s lacks an agent whom a majority
has, or all others in touch, is reluctant. If all lack someone they take turns. Links do not depend on alerts, so this shows nothing.
The message is one of the replica's, which 0.4.0 drops unread. A new kind of round message would have been an error on its links.

**Cost.** She waits about 6 s beyond the time that the relay takes to notice the cut. Each replica sends each peer about 150 bytes a second with 300 organizers.
An agent that reaches only a minority of the replicas still depends on who leads.

**Tests.** `an_agent_that_cannot_reach_a_rotas_leader_…` and `replicas_that_each_lack_an_agent_…` in the simulation's `stalls.rs`.

**Later,** [detours](../detours.md) took the place of this rule.
