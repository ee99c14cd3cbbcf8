# A shard that had once been repaired used page numbers again

**Found by** a model testing the core.

**How it showed.** All of the shard's disks were lost. It went on from the old repair's page, no agent sent again, and phones said `FORK`.

**Cause.** An empty disk starts its log from the last repair. [The wait for a repair](lost-majority.md) needed some log to have had a leader, so that a fresh repair would end it. An old repair looked the same.

**Fix.** A repair excuses only a disk that was lost before it took effect, since no page can have followed it by then. A replica knows that if it has run since before that time, or starts before it.

**Cost.** If most replicas have lost their disks and are started only after the repair has taken effect, the shard asks for another.

**Test.** `an_old_repair_does_not_cover_disks_that_were_lost_after_it`.
