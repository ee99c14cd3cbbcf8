# N98: with `--delete-after`, a phone on a full disk did not start

**Found by** a model testing the phone.

**How it showed.** Every command failed once an alert was due to go, and no new alert was shown.

**Cause.** Opening a phone deletes old alerts, and the failure to store that was returned. `run --proxy` also stored an unchanged proxy.

**Fix.** That tidying is done in memory and stored when it can be. An unchanged proxy is not stored. The run's lock file is made with the phone. An older store that cannot be converted on the disk is converted in memory until it can.

**Cost.** An old alert stays on the disk until there is room.

**Test.** `a_phone_that_cannot_delete_an_old_alert_still_shows_new_ones` and `a_phone_that_has_no_room_to_convert_its_store_still_shows_alerts` (regressions).
