# A wrong clock silenced a live alert, or called it expired, just before `WRONG CLOCK`

**Found** by a model testing the clients. It is in 0.4.0 too. With a clock three hours fast, the first run after a reboot announced a waiting alert by that clock, and never again.

**Cause.** Whole reads go on while the replicas are asked for the time, so a backlog is scanned first.

**Fix.** Until a run is told the time, it announces by its newest page, unless its clock agrees with the time that it knew. Holding alerts until the time is known was set aside: without a majority it may never be.

**Cost.** A stale page then misled a phone whose clock was right, which is [mended too](stale-page-silences.md).

**Test.** `an_alert_that_is_found_before_the_time_is_known_is_not_judged_by_a_wrong_clock`.
