# After a sleep, a healthy rota was called stalled until her next turn

**Found by** a model testing [the fix for outages](stalled-while-waiting.md), which suspended the agent for over two cycles.

**Cause.** A turn is overdue once she has seen two cycles of pages without one. The receipts that she slept through came at once and counted as such pages, and so did those from before a turn that she slept through.

**Fix.** Receipts that come within half a round count as one. The count starts again when she has been away, unless her turn was overdue already, so an agent that keeps dozing is still told of a stall.

**Not shown again on real processes.** In about 40 sleeps of 4 to 130 s, with rounds of 0.25 to 2 s and cycles of 3 to 120 pages, neither the old program nor the new said stalled.
An agent that is over eight receipts behind skips to the newest, and in none of these did more than about eight old ones come. So the fix rests on the crate's tests.

**Cost.** After a sleep, a leader that gives her no turn is reported up to two cycles later.

**Tests.** `nor_is_it_when_she_wakes_*` and `nor_when_she_slept_through_a_turn_*` in `traffic.rs`. Both fail without the fix.
