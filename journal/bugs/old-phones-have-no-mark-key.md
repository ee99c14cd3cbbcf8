# A restore forgot a phone from before 0.6.0 unnoticed

**Found by** a model, while it designed [the marks of a restore](../restore-marks.md).

**How it showed.** By reasoning: such a phone went on saying "enrolled", and got nothing.

**Cause.** The key to the marks comes with "enrolled", which was sent only on a change.

**Fix.** The upgrade sends that notice to everyone who has had none since 0.6.0.

A restore before the upgrade still cannot reach her, and [a pruned mark](restore-mark-pruned.md) is open.

**Cost.** One notice for each such person, once, as after a restore.

**Tests.** `only_a_phone_that_has_no_mark_key_is_told_again`.
