# No alert was saved while a lone replica's successor copied the archive

**Found by** a model that checked recorded load against the promises.

**How it showed.** `replace-relay` with two cooperatives: pages of filler flowed, and an urgent alert waited for the copy, which can take hours.

**Cause.** The old relay leads until the newcomer can vote, and agents took a rota's invites only from the replicas of the version in force.

**Fix.** When a shard moves to replicas that are all new, an agent also takes the old ones' invites, until a new one has invited her. With any replica in common, the leader
hands over to that one. Taking invites from every former replica would have let any of them draw offers away for good.

**Cost.** After a restart an agent may answer such a former replica, if the directory still lists the relay and it invites her first.

**Test.** `alerts_are_saved_while_a_lone_replicas_successor_copies_the_archive` in the simulation's `stalls.rs`.
