# A leader that was slow on purpose kept its shard

**Found by** a model reviewing the round. A leader that ran one round in four was reported by agents, and never replaced.

**Cause.** Replicas passed a leader over only after 4½ rounds in a row without a page.

**Fix.** They also count its arrears: the time that it has led, less two and a half gaps and a sync for each page. At three times the usual limit it is passed over.
A first version left the sync out, and unseated the leaders of shards whose disks were all slow.
A second allowed only one and a half gaps. A model testing it found that this unseated honest leaders, who leave out every second round when uplinks are full.
We had chosen that figure because the test's leader in fact ran two rounds in four. For a while the test was changed to run one, which weakened it.

**Two rounds in four** are as many pages as an honest leader makes on full uplinks, but that never leaves out two in a row. So replicas also pass over a leader if more than one page in three keeps coming after such a gap.
Rounds that are lost at random reach that at 58%, and the arrears at 60%, so it should unseat few more honest leaders. A first version did unseat those on slow disks, whose pages come in bursts, so a gap now allows for four syncs. The test has its first workload back.

**Cost.** A shard that keeps losing over three rounds in five, for any reason, tries other leaders.

**What it leaves.** A leader can leave out every second round. One that [drops an organizer's columns](rota-dropped-columns.md) is reported, and not replaced. Followers cannot tell that from an agent that is off.

**Tests.** `a_leader_that_` in the replica's `simulation/liveness.rs`.
