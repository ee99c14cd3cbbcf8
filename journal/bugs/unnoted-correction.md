# Corrections after restoring a backup from an unwritable disk

**Closed** after 0.5.0: [an alert keeps one id, and a replaced device never returns](../revisions.md). What follows is from before that.

**Found by** a model testing the agent.

**How it showed.** A correction was queued when the agent was backed up from a read-only disk. The restore [expired it](unnoted-backup.md), so phones kept the wrong text, unmarked. The restore advises a new alert, which would not mark it either.
Correcting the expired alert was refused with "the alert would expire before it is sent".

**Cause.** The restore expires an alert by giving it a past expiry. It stays open until a receipt proves that time, and a correction of an open alert inherits its expiry.

**Why it stays.** No fix was tried. The store does not tell that expiry from one that she chose, which a correction must keep. And a queued correction may itself have been corrected since, like any other alert in such a backup.

**What she can do.** Correct the alert once it shows as expired.

**Tests.** `an_alert_that_a_restore_expired_*` and `a_queued_correction_goes_from_*` in `worker/tests/faults.rs` are expected to fail.
