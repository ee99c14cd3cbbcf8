# N101: a restarted light reader said only "Up to date."

**Found by** a model testing the phone.

**How it showed.** Alerts were waiting for a whole read, and the new run did not say so.

**Cause.** `Overflow` came only when it began. So did `Fork` and `Pruned`.

**Fix.** A run begins with `Overflow` and `Fork` if they still hold. `member run` repeats `MISSED`, and does not say "Up to date." after `WAITING`.

**Cost.** Apps get those two events once in each run.

**Test.** `a_run_with_light_reads_begins_by_saying_that_alerts_still_wait`.
