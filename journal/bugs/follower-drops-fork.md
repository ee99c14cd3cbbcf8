# `fed repair` missed a fork that only a follower had seen

**Found by** a model testing the operator's tools.

**How it showed.** `fed status` reported a fork. A minute later the repair found none, signed anyway, and cleared the report. An alert stayed lost, and a phone stayed on its dead branch.

**Cause.** The follower gave its branch up after three intervals, and kept only a flag.

**Fix.** It keeps its branch until the repair, and is not current meanwhile. A report that no relay can bear out signs nothing.

**Cost.** Phones leave that relay for that shard until the repair. A restart still loses its branch, and a fork over 160 pages deep is found too late.

**Tests.** `a_fork_that_only_a_follower_saw_is_found_however_late`, `a_fork_is_reported_and_a_repair_drops_what_it_voids`. The tester's script forked a shard with an old disk, which no longer
works. Our copy puts the bookmark back too, and checks the same.
