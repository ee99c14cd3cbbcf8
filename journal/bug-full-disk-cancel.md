# N38: on a full disk an alert was listed as cancelled, and went after a restart

**Found by** a model testing the send path.

**Cause.** A cancel ended the alert in memory, and then failed to write.

**Fix.** The row is written first. If that fails, the cancel is refused and the alert is listed as it is.

**Cost.** On a full disk an alert cannot be cancelled until there is room. A cancel takes two commits.

**Test.** `worker/tests/whole.rs`: `a_cancel_that_is_not_on_disk_has_not_happened`.
