# A whole disk goes back, and no relay had heard of the change (open)

**Found by** a model testing copies of the agent's folder.

**How it shows.** With no relay in reach, an organizer cuts off a phone or cancels an alert. The disk then goes back to a snapshot. The agent starts with no review, and sends to that phone.

**Cause.** Every record of the change was on that disk.

**Why it stays.** No fix was built. [store-limits.md](../store-limits.md#disk-snapshot) has the proof.

**Test.** `a_whole_disk_that_is_rolled_back_unheard_keeps_a_cut_off_or_asks`, an expected failure. It replaces an assertion that required the bug.

**Checked by a second model.** The proof holds. A relay could tell the agent how long it was unlinked, but that is the same in both histories. It assumes that an agent sends unattended after a start, that a cut-off is taken offline, and that the machine has no counter off its disk.
