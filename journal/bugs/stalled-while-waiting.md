# After an outage, a healthy rota was called stalled until her next turn

**Found** by a model reading the agent's status, after a tester's lead.

**How it showed.** In a test of the crate: after an hour's gap, pages came again and the status still had `stalled_shards`, so previews gave no estimate. In a city that lasts up to a minute, after her laptop wakes too.

**Cause.** A turn was overdue by the time since her last offer, which included the outage.

**Fix.** It is overdue only once she has also seen two cycles of pages without one. A committee is judged as before.

`left_out` was read for the same fault. It counts only turns at which her links worked, and is taken back by the fourth good turn. A lost round still costs her that turn, which no estimate counts.

**Test.** `after_an_outage_a_rota_is_not_called_stalled_while_she_waits_for_her_turn`, which failed first.

It still showed [after a sleep](stalled-after-waking.md).
