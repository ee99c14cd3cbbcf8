# Open: among four replicas, a liar and a lost disk together fork a shard

**Found by** a model that let the liar take disks: 3 of 400 seeds in [locks](../locks.md). It had no test in the suite.

**How it shows.** The lying leader has followers 1 and 2 lock and sign a page. Follower 2's disk goes back to before that page, and follower 1 is cut off. After 3 s at the gate, follower 2 believes the liar and follower 3, which tell of no such page. Those three then sign a rival.

**Cause.** Two quorums of three share two replicas. One of them lies, and the other has forgotten.

**Why it stays.** Followers 2 and 3 hear the same as under an honest leader, with one disk lost and one replica dead, and the docs promise that four go on after that. Waiting for every replica whenever a disk is lost would close it for disks that look lost, and not for a rollback. That is untried.

**Tests.** The expected failure `nor_do_a_liar_and_a_lost_disk`. `among_four_a_liar_and_a_power_cut_fork_nothing` plays the same run with the disk intact, and passes.
