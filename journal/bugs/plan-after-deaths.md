# K19: a plan takes effect whoever has died since (fixed)

**Found by** the administrator's seeded life.

**How it showed.** One of three relays is to be replaced. Before that, the newcomer and another relay die. The shard had a majority, and stopped when the plan took effect, until either started. Nothing was lost.

**Cause.** A page is signed by the replicas of the version that it names, and had to name the version in force. That is what keeps a leader from hiding a revocation.

**Our wrong guess.** We called the stall forced: if the dropped relay and one other could certify a page after the version's time, so could a seized relay and one liar. But they always could.
A page may name any version that has not been closed, and `fed` closes one only once all pages have left it. Only honest replicas refused to sign.

| Option | Verdict |
| --- | --- |
| `replace-relay` only lists the newcomer, and `rebalance` moves the shards | It narrows the window to a step's 10 s, but needs the key a second time, and a liar that answers keeps its shards meanwhile |
| Add the newcomer first, and drop the old relay later | Worse: four replicas need three |
| The old relay may sign in its successor's place | Two keys then share a place, so two majorities of six may have one liar and nobody else in common |
| Sign a withdrawal with the plan, for relays to release | The relay that is being replaced could release it |
| **Pages go on naming the last version** | Chosen. No format changes, and agents and phones know nothing of it |

**The rule** is in `crates/replica/src/node/staying.rs`. It holds only while the versions differ in nothing but relays, and a replica itself hears a majority of the old list and none of the new.

**What is left.** The shard pauses for about 5 s, until its replicas link to the dropped relay again. A majority of the listed replicas is down, so `fed status` says so, phones do not say `Current`, and subscriptions wait.
A revocation or a new setting in that state [does stop the shard](change-while-newcomer-is-late.md).

**Tests.** `a_plan_does_not_take_a_majority_that_the_shard_still_has` on real processes, and `a_plan_that_would_stop_a_shard_waits_for_its_majority` and `a_revocation_never_waits_with_it` in the replica's simulation.
