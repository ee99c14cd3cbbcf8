# N98: with `--delete-after`, a phone on a full disk did not start

**Found by** a model testing the phone.

**How it showed.** Every command failed once an alert was due to go, and no new alert was shown.

**Cause.** Opening a phone deletes old alerts, and the failure to store that was returned. `run --proxy` also stored an unchanged proxy.

**Fix.** That tidying is done in memory and stored when it can be. An unchanged proxy is not stored. The run's lock file is made with the phone.

**Cost.** An old alert stays on the disk until there is room. The first opening after an upgrade still needs room, to convert the store.

**Test.** `a_phone_that_cannot_delete_an_old_alert_still_shows_new_ones` (regressions).
