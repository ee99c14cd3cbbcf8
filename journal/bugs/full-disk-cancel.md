# N38: on a full disk an alert was listed as cancelled, and went after a restart

**Found by** a model testing the send path.

**Cause.** A cancel ended the alert in memory, and then failed to write.

**Fix.** The row is written first. If that fails, the cancel is refused and the alert is listed as it is.

At first the alert then went out, which a model testing a record of requests found worse than 0.4.0. Now the running agent holds it back, warns, and writes the cancel when it can.

**Cost.** A restart before there is room sends it. A cancel takes two commits.

**Test.** `worker/tests/whole.rs`: `a_cancel_that_is_not_on_disk_is_refused_*`.
