# Relays that were moved waited for a newcomer that had been withdrawn

**Found by** a model testing the core.

**Cause.** Lost disks may have forgotten a swap, so the survey waits for the newcomers of every version after the voters'. Without a swap the voters' version never rises, so a withdrawn newcomer counted for good.

**Fix.** Versions before the one that the replica's own last page names are left out. No swap to them can follow that page, and its log has every swap before it.

**Test.** `copied_disks_do_not_wait_for_a_newcomer_that_was_withdrawn_before_their_last_page`.
