# A relay deleted a copy that was still needed

**Found by** a model that checked records under load, from a lead in the core.

**How it showed.** In two ways. A newcomer whose step had once been withdrawn later became a shard's only replica, and deleted its folder. And when a shard went to one replica, the others
deleted their copies although a power cut or a flipped bit had taken pages from the one that stayed.

**Cause.** Dismissals were never forgotten, and were counted against whatever majority was in force. "Holds every page" went by the archive's table, and read no page.

**Fix.** Only a voter's newest word counts, from a majority of one version's replicas, and only while no later version gives the shard back. A lone voter says that it holds every page once it has read them all back since it became one.

**Cost.** A handover to one replica takes about five minutes more for each day of pages. Rounds go on meanwhile.

**Tests.** `a_dismissal_from_a_withdrawn_step_does_not_count_later`, `the_last_other_copies_stay_until_a_lone_replica_has_read_its_own_back`.
