# A restore forgets alerts that were accepted after the backup (open)

**Found by** a model checking 0.6.0 on real processes.

**How it shows.** An alert is accepted, and the disk is lost before it is saved. The restored agent never sends it, and cannot name it.

**Cause.** "Accepted" means that it is on one disk.

**Why it stays.** No fix was built. The argument is in [store-limits.md](../store-limits.md#restore-forgets-accepted): no fix is whole while an agent accepts alerts with no network, and the partial ones either show when she sends, or need a new protocol.

**Test.** `an_alert_that_was_accepted_after_the_backup_outlasts_the_disk`, an expected failure.

**Checked by a second model.** The proof holds while an alert is accepted with no network and one disk. It does not cover an alert that waits for hours on a linked agent, such as a scheduled one. A sealed copy of fixed size in each day's backup, or with relays, would save most of those. That part is unbuilt, and not impossible.

By the code, each day's automatic backup already has the alerts that are open then. More frequent ones would show by their sizes when she sends, unless they were padded.
