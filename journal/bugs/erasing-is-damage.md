# N15: erasing an alert was reported as damage

**Found by** two models, testing the send path and the guards.

**How it showed.** She erased an alert that had gone to nobody. The status said that the disk had damaged the store, and backups stopped.

**Cause.** The status read the alert by a number that it had kept, and the store takes a missing row for damage. The stored list of open alerts
could name an erased one too, if it was replaced just before a crash.

**Fix.** The status asks whether the alert is still there, and an erasure writes the list in the same transaction. It cost nothing.

**Test.** The two `erasing_an_alert_that_…` tests in `worker/tests/upkeep.rs`.
