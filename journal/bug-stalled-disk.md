# K32: an agent whose disk stalled missed offers

**Found** on paper, when [the lease](offer-timing.md) was chosen, and shown on real processes by a model.

**How it showed.** A surge that stalled her disk for over 6 s stopped her offers, which relays see.

**Cause.** She offered only in rounds that the lease on disk covered, so as never to answer one twice across a crash.

**Fix.** No offer waits for the lease. The file says whether she is running, which is written once, before the links start. After a crash she sits out the lease, and also every round that her clock would have let her answer:
an invite is taken only within 10 s and a round of it. A second offer now takes a stalled disk, a crash, a clock that is set back and helpers that still invite to that round, all together.

A write with no sync, which outlasts a crash of the process, was set aside on paper: a stalled disk can block that too.

**Cost.** After a crash she always waits 10 to 12 s, where a long-stopped agent offered at once. A clock that is under a minute fast at that start adds its error. One more sync at a start.

**Tests.** `a_disk_that_stalls_costs_no_offer` and the one for a committee beside it, in `regressions/rota/turns.rs`. They now look for an offer past any lease, since the count that the first read is gone. `a_crash_rules_out_*` in `links/lease.rs`.
