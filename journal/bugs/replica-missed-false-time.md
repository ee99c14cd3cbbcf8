# Open: a replica that missed clocks that were ahead cannot help its shard go back

**Found by** the work on [going back](../going-back.md).

**How it shows.** One replica is down while the others' clocks are ahead. They are mended, and the shard needs that replica for a majority before it has made another page. It waits until another returns, or the false time comes. Nothing is lost.

**Cause.** A follower takes an entry from the future only once a later certified page shows that the shard has come back. That page needs this follower.

A model reviewing the replicas found a case with all of them up: the power fails everywhere just after a round of the false time was proposed, and the clocks are then mended. That round is probably what the others wait for and refuse.

**Why it is open.** Without that proof it would take a leader's word for rounds that have not come, which is what the rule prevents. The future pages' own certificates might serve. We ran out of time, and did not try.

**Tests.** `it_does_although_the_shard_has_yet_to_go_back` and `a_shard_goes_back_although_a_power_cut_left_a_false_round_on_few_disks` are expected to fail.
