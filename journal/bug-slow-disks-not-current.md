# With very slow disks, replicas that have every page are not current (open)

**Found by** a model testing the fix for [a paused replica](bug-paused-says-current.md). Nothing is lost.

**How it shows.** With five relays whose syncs take 1.7 s, a phone said `CUT OFF` 10 or 11 times in 80 s. Before that fix it did 5 times, and with 0.4.0 never, which also made about twice the pages. One disk at 1.2 s does not do it.

**Cause, not isolated.** Two syncs in a row outlast the 3 s for which a replica's last look counts, and trouble that is noticed late now has no grace.

**Fix.** None has been tried.

**Test.** `a_replica_that_has_every_page_stays_current_when_all_syncs_are_slow` is expected to fail.
