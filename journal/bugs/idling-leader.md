# A leader that was slow on purpose kept its shard

**Found by** a model reviewing the round. A leader that ran one round in four was reported by agents, and never replaced.

**Cause.** Replicas passed a leader over only after 4½ rounds in a row without a page.

**Fix.** They also count its arrears: the time that it has led, less two and a half gaps and a sync for each page. At three times the usual limit it is passed over.
A first version left the sync out, and unseated the leaders of shards whose disks were all slow.
A second allowed only one and a half gaps. A model testing it found that this unseated honest leaders, who leave out every second round when uplinks are full.
We had chosen that figure because the test's leader in fact ran two rounds in four. Its turns now begin with a round, so it runs one.

**Cost.** A shard that keeps losing over three rounds in five, for any reason, tries other leaders.

**What it leaves.** A leader can leave out half its rounds. One that [drops an organizer's columns](rota-dropped-columns.md) is reported, and not replaced. Followers cannot tell that from an agent that is off.

**Tests.** `a_leader_that_runs_one_round_in_four_is_replaced` and `a_leader_that_leaves_out_every_second_round_stays`.
