# Among six, a late newcomer cannot sign, and the shard stops

**Found** by a model testing six replicas. **It is open.**

**How it shows.** A live relay is replaced, two others go down, and the newcomer starts 3 s or more late. No page is made until a dead relay returns. Five replicas go on, and 0.4.0 stalls in another way.

**Cause.** The new version's first page needs four confirmations of the old six, so the newcomer must hear the relay that it replaces. It follows a leader at once, and so never links to that one.

**Fix.** None has been tried. Keeping the old replicas in reach while a page is overdue is the first thing to try.

**Test.** None yet. The same steps on one seed of the replica's simulation did not stall, so it needs real processes.
