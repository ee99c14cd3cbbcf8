# N73: while people were edited, no long alert was saved

**Found by** models testing the agent and checking a record of requests.

**How it showed.** With one edit a second to a field that no text used, neither a merged letter nor an urgent alert to someone else was saved in 89 s.

**Cause.** Any change to someone who awaited a merged alert, and any lost phone, threw away the whole sender with the saved tails of every alert.

**Fix.** A change of details restarts one alert in one bucket, and only if her text differs and has already been made. A lost phone restarts only the alerts that await her.
A plain cancel would not do, since columns that are out still count as saved, and may be for her old phone. So the packer can abandon an alert, and what those bring counts as unsure.

**Cost.** Each changed recipient has her text made twice more. A long alert still started again whenever one who awaited it lost her phone, or in her bucket when her text changed. [Now only her run does](opt-outs-restart-a-channel.md).

**Test.** `edits_that_change_*` and `removals_hold_up_no_alert_that_is_for_others` in `worker/tests/room.rs`.
