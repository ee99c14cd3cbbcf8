# Light readers wait for a new replica that has not started (open)

**Found by** a model fixing the late newcomer's effect on saved alerts.

**How it showed.** A replacement took effect before its relay ran. The old replicas went on saving alerts, and a light reader said `CUT OFF` until the newcomer started.

**Cause.** A sharing needs a majority of the listed replicas. The relay that was dropped may have been seized, so it gets no share.

**Open.** The phone would have to read those pages whole, which her word does not cover, or ask her. So would [light-needs-four-holders](light-needs-four-holders.md). Not attempted.

**Test.** `a_light_reader_does_not_wait_for_a_new_replica_that_has_not_started`, an expected failure. Its pages name the new version, where real ones name the old.
