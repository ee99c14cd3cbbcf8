# A member whom a handover forgot still said "enrolled"

**Found by** a model testing the agent.

**How it showed.** Gus joined after the successor's backup, and got an alert from the old device, whose clock was 8 s fast. After the handover his phone gave no warning.

**Cause.** The alert's stamp was later than the restore, so the phone took it for proof that the successor had him.

**Fix.** An alert or notice counts as of its page's time, if that is earlier than its stamp.

**Cost.** None. A phone that 0.6.0 has already misled stays so until the next restore.

**Tests.** `what_a_fast_clock_stamped_before_a_restore_does_not_vouch_for_her_after_it`. Other tests had put alerts in pages minutes older than their stamps, so `Household::read` now lets time pass first.
