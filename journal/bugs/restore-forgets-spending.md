# K33: a restore understated the budget that was spent

**Found by** [the review of the budget](../budget-exposures.md).

**Cause.** The ledger was restored with the rest, so an organizer could pass her cap.

**Fix.** A restore, a folder that was copied back and a ruined ledger each leave a note of the gap. At the next certified time, every window from its start counts as spent, if a budget was in force. The status shows the cap meanwhile.

Nothing else knows the true sum. Relays must not, and the stamps that they keep are for one device and can be withheld.

**Cost.** Under a budget a restored agent's large alerts go at the floor, or at the pace that others buy, for up to 30 days. Its lifetime total is overstated. With no budget, the default, nothing changes.

**Tests.** `a_restore_does_not_understate_what_was_spent`, and `a_restored_ledger_counts_as_spent_until_the_next_window`.
