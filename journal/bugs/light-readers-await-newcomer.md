# Light readers wait for a new replica that has not started

**Found by** a model fixing the late newcomer's effect on saved alerts.

**How it showed.** A replacement took effect before its relay ran. The old replicas went on saving alerts, and a light reader said `CUT OFF` until the newcomer started.

**Cause.** A sharing needs a majority of the listed replicas. The relay that was dropped may have been seized, so it gets no share.

**Fix.** If a newcomer is out of reach, the others are too few for a sharing and one says that the shard is current, the phone [reads whole pages](../borrowed-pages.md), until [her spare data runs out](light-spare-data-runs-out.md).

**Test.** `a_light_reader_does_not_wait_for_a_new_replica_that_has_not_started`. Its pages name the new version, where real ones name the old.
