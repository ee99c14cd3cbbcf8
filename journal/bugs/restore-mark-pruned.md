# A forgotten phone that missed the mark said "enrolled"

**Found by** a model, while it designed [the marks of a restore](../restore-marks.md).

**How it showed.** A restore forgets whoever enrolled after its backup. A phone that was off until the mark's page was pruned said `MISSED`, and still "enrolled".

**Cause.** The mark went once.

**Fix.** The agent repeats it after each half of the retention period, so the pages that relays keep have one unless she has been off. The phone then says `NOT KNOWN`.

**Rejected.** Doubting every enrolment after any pruned page needs no agent. But it warns everyone who was away until her next alert, which may be months, even if nothing was ever restored.

**Cost.** An agent that has ever been restored spends a column in every channel twice in each retention period, and after a start once the restore is that old. An urgent alert can wait one column for it. A stalled shard holds up the next repeat.

**Tests.** `the_pages_that_relays_keep_always_have_a_mark_of_the_last_restore`, and the phone's `a_forgotten_phone_that_was_off_until_the_mark_was_pruned_does_not_say_enrolled`, which now has that repeat.
