# N80, N81: a replica whose disk hung passed for current, and went on taking offers

**Found by** a model testing the replicated core.

**How it showed.** A relay 14 pages behind said `current`, and both status commands exited 0. On a rota the old leader went on inviting, and the agent offered to it, so nothing was saved.

**Cause.** The status was a snapshot that only the replica's own thread refreshed, and that thread was in the sync.

**Fix.** A second thread marks a status that is 3 s old as `stuck`: not current, no leader, no rounds. It announces that as any other change, so ticks, feeds,
metrics and rounds all follow. Ageing it in each reader would have left out those that wait for an event.

**Cost.** One sleeping thread for each replica. A leader runs no new round while one flush has taken over 3 s.

**Test.** `a_leader_whose_disk_hangs_…` in the regressions. A rota's replica that invites on purpose while it does not lead is not covered.
