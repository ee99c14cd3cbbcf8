# A leader that was slow on purpose kept its shard

**Found by** a model reviewing the round. A leader that ran one round in four was reported by agents, and never replaced.

**Cause.** Replicas passed a leader over only after 4½ rounds in a row without a page.

**Fix.** They also count its arrears: the time that it has led, less one and a half gaps and a sync for each page. At twice the usual limit it is passed over.
A first version left the sync out, and unseated the leaders of shards whose disks were all slow.

**Cost.** A shard that keeps losing over a third of its rounds, for any reason, tries other leaders.

**What it leaves.** A leader that [drops an organizer's columns](rota-dropped-columns.md) is reported, and not replaced. Followers cannot tell that from an agent that is off.

**Test.** `a_leader_that_runs_one_round_in_four_is_replaced`.
