# Slower pages that were published late shortened the retention

**Found by** a model reading the code, and shown in the simulation: 94 rounds were kept of 120.

**Cause.** Replicas count the pages to keep from each version's planned time. Until a late version is published, pages come faster than that count allows for.

**Fix.** While an archive may hold pages of two paces, a page goes only if the count lets it and its own round is a retention before the newest (`node/ageing.rs`). A missing page goes only with a later one, so a replica that is still copying keeps as much as its peers.
Replicas only ever keep more than before, so phones' proofs of pruning and the check of snapshots are unchanged.

**Not taken.** Limiting how many pages go with each new one needs no read. But rounding up still prunes early from an interval of two to three, and the limit knows nothing of a surplus from before pruning began. This was reasoned, not run.

**Cost.** For one retention after a change of pace, the replica's thread reads one stored round for each page, or does a binary search while there is a surplus.

**Tests.** `slower_pages_that_are_published_late_do_not_shorten_the_retention` and the next, in `simulation/light.rs`. Both failed first.
