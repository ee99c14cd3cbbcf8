# N39, N40: a phone that was cut off said "enrolled"

**Found by** models testing the phone, the agent and a record of events.

**How it showed.** It happened if the organizer's clock was slow, or the member had blocked her.

**Cause.** Notices were ordered by her clock, and a blocked enrolment was not scanned at all.

**Fix.** A notice that ends an enrolment is final, whatever its time. A blocked enrolment is scanned, and only its alerts are dropped.

**Cost.** A light reader fetches a blocked organizer's columns, behind others' lone alerts, so a burst of hers can end in `WAITING`. Giving her only spare fetches was tried first, but could miss her notice in silence.
If the organizer restores a backup from before a cut-off, the phone shows her alerts again but goes on saying that it was removed.

**Test.** `a_phone_learns_that_it_was_cut_off_under_a_slow_clock_or_while_it_blocks_the_organizer`. Three older tests used a block to make a phone with nothing to find, and now have it leave.
