# A replacement stopped a shard that had a majority of its old replicas

**Found by** a model testing the core.

**How it showed.** One of four relays is to be replaced, another dies, and the newcomer is not started. Some shards made no page from then on.

**Cause.** Replicas cut their links to the dropped relay when the change takes effect, and take it back seconds later. In between the leader hears no majority of either list, and so had no reason to stay on the old version.
It logged a round under the new one. That was committed once the dropped relay was back, and could not be certified. Pages never go back a version.

**Fix.** Where only relays have changed, a leader names the new version only if it has heard a majority of that list in the last 2.5 s. If it hears neither, it refuses the round. A revocation still never waits.

**Cost.** The rounds of those seconds, which could not have been certified in time anyway.

The other order of events was [a bug of its own](death-while-newcomer-is-late.md).

**Test.** `a_plan_waits_too_if_the_leader_hears_neither_majority_for_a_moment` failed for 7 seeds of 8. The older test replaces the leader itself, which is cut off and so commits nothing.
