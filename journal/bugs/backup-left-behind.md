# N70: a crash left a hidden backup that nothing erased

**Found by** two models, testing the guards and reading the libraries.

**How it showed.** After a kill in mid-backup the stick kept `.tmpXXXXXX` for good, with a member who was later removed.

**Cause.** A temporary file is deleted by its destructor alone. Exports, restores and rebuilds were made in the same way. The wish to compact the
store after an erasure was also in memory only.

**Fix.** All are made as a visible `*.lantern-partial`, which the next start, backup or export in that folder deletes. So are the copies that earlier releases
left, which are known by their schema. Every start compacts the store once it is idle.

**Cost.** That compaction: an earlier measure was 0.6 s for 600,000 people.

**Test.** `what_a_crash_left_is_deleted_and_nothing_else`.
