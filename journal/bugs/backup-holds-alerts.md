# An alert waits while a backup copies the store

**Found by** a model reading the code, after [replays on a crowded machine](starved-agent.md).

**Cause.** Copying the store is one step of the worker, as is compacting it. Checking the copy and writing it to its folder are on another thread. The alert is late, and is not lost.

**Tried,** once each on a crowded machine, in a test with a store of 100,000 rows of 300 bytes, which is 63 MB.

| Way to copy | Result |
| --- | --- |
| `VACUUM INTO`, as now | One step of 255 ms |
| The file's bytes | One step of 256 ms. It would also keep pieces of erased rows |
| A second connection, for another thread | `database is locked`. The store's lock is what keeps a second agent out |
| The same with that lock given up | The worker's commit gets `database is locked` while the copy reads, so an alert still waits |
| Slices of 1,000 rows into an attached file | The longest step is 36 ms, and all take 1.6 s. Of two rows written midway the copy had one, which is a state that the store never had |

Slices would have to follow every write made meanwhile, and outlast a compaction and a rebuild. A mistake there is a wrong backup that passes every check, which is worse than the wait, so they were not built at first.

On paper: a write-ahead log lets a reader run beside a writer, but [one flipped bit in it drops later commits](../agent-damage.md). rusqlite's sliced backup borrows the connection, so it cannot outlive a step.
Giving way to alerts would show, in the folder, when she sends.

**Fix.** Slices of 256 KiB, with temporary triggers that note each changed key in the same commit. Those rows are copied again, and the slice that finds none left ends the copy. The triggers outlast a compaction and a rollback.
A rebuild takes them away, and the copy then starts again. The fear of a wrong backup was too great: the copy is checked against the store's tally of its last slice. A copy in which rows were replaced is compacted on the other thread, so it keeps no pieces of them.
Compacting the store itself is still one step.

**Tests.** `no_step_of_a_backup_grows_with_the_store_and_it_has_what_was_done_between_them`, and `a_copy_is_the_store_of_its_last_slice_whatever_is_written_meanwhile`.
