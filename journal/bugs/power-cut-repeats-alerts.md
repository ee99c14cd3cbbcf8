# New: after a power cut a phone announced its last alerts again

**Found by** `lantern check all-lose-power`, before any release: 14 of 1,049 notifications were shown twice.

**Cause.** The fix in [crash-unannounced.md](crash-unannounced.md) noted what the app had heard with a write that was never synced.

**Fix.** The write is followed by a sync.

**Cost.** One more sync for each alert, on the app's thread. A power cut during it still repeats that one alert.

**Test.** `a_cluster_survives_power_loss_and_a_phone_forgery_while_stolen_keys_are_caught`.
