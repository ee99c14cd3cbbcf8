# K32: an agent whose disk stalled missed offers

**Found** on paper, when [the lease](../offer-timing.md) was chosen, and shown on real processes by a model.

**How it showed.** A surge that stalled her disk for over 6 s stopped her offers, which relays see.

**Cause.** She offered only in rounds that the lease on disk covered, so as never to answer one twice across a crash.

**Fix.** No offer waits for the lease. The file says whether she is running, which is written once, before the links start. After a crash she sits out the lease, and also every round that her clock would have let her answer:
an invite is taken only within 10 s and a round of it. A second offer now takes a stalled disk, a crash, a clock that is set back and helpers that still invite to that round, all together.

A write with no sync, which outlasts a crash of the process, was set aside on paper: a stalled disk can block that too.

**Cost.** With a committee, after a crash she always waits 10 to 12 s, where a long-stopped agent offered at once. A clock that is under a minute fast at that start adds its error. A model measured an urgent alert at 13.3 s
for 3.5, and with a clock 50 s fast at 58.7 s for 1.0. A rota, where a second offer tells nothing, at first had the same wait and now has only the lease's. One more sync at a start.

That wait is [open](wait-after-crash.md).

**Tests.** `a_disk_that_stalls_costs_no_offer` and the one for a committee beside it, in `regressions/rota/turns.rs`. They now count offers against pages, since the count that the first read is gone. `a_crash_rules_out_*` in `links/lease.rs`.
