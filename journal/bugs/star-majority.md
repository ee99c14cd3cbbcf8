# A bare majority publishes nothing while two of its followers cannot reach each other

**Found by** a model testing replacements, on real processes. Two replicas of five, or of six, were down, and two followers were cut apart. Each still reached the leader. No page came for 120 s, and the shard went on 3 s after the cut healed. Nothing was lost, and `fed status` failed meanwhile.
In the simulation it also stood for 70 s among six with all up, when the leader reached only three, two of those were cut apart, and four others all reached each other. The leader commits, so nobody blames it.

**Cause.** A replica signed a page only once a majority had [confirmed it](../../docs/replication.md#forks) to that replica itself. The two followers each lack the other's confirmation.
And since [an earlier fix](late-directory.md), a leader with a bare majority never counted a wait for signatures against itself, on the wrong guess that no other could do better.

**Fixes.** No message or stored byte changes.

- The leader is excused for 5 s only. This changes who leads, and nothing about what may be signed.
- Among six, a replica signs once two of the six have. One is honest, so the first honest signer heard four confirmations. Those go to all, so with the link whole this replica could have signed anyway.

**Each rule by itself,** in the simulation. A random majority stays connected, half of the other links are cut, and a shard is stuck if it makes fewer than 8 pages in 90 s.

| Rule | Stuck of 400, five | Six | With two down | Against a liar |
| --- | --- | --- | --- | --- |
| As it was | 16 | 22 | Stuck | Of 300 seeds, 7 fork five, none forks six, and 45 stall six |
| Excused for a while (kept; 15 s in this run) | 0 | 0 | Stuck | Not run by itself |
| Two signatures (kept) | 16 | 6 | Six go on with one cut, and not with two | 7, none and 45 |
| The witnesses' word alone | 0 | 22 | Five go on, if they have witnesses | **11** fork five |
| One signature after 2 s with no dissent | 0 | 0 | All go on | Three tests that the witnesses had passed **fork** five. A split of three and two stops six in 300 of 300, where none did |

The last two are in experiments/stall-rules.

**On real processes,** one run each, with an urgent alert sent 5 s after the cut. Before, no case made a page in 70 s. With two of six down and one cut, it is now saved in 1.3 s.
With all up and a leader that reaches a bare majority, it takes 8.4 s among six and 10.2 s among five.

**Cost.** A leader with a bare majority that lacks a directory for 14 s now hands over. At first, a shard that no leader could help also lost its leader, and after the cut healed 48 of 300 seeds waited 4 to 12 s for an election.
None does since [a replica that reaches no majority ignores a handover](handover-loop.md).

**The last case.** Only a bare majority is in touch, and one of its followers hears nobody but the leader. We thought that confirmations would have to be signed. [Detours](../detours.md) pass them on as they are.

**Tests.** `simulation/stars.rs`, `regressions/replication/cuts.rs` and `a_pair_that_has_only_the_liars_signature_does_not_add_its_own`.
