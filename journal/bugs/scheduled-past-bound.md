# N75: scheduled alerts passed the outbox's bound

**Found by** a model testing the guards.

**How it showed.** With a bound of 1,000, 8,000 notifications were queued, and an urgent alert to one person got 429.

**Cause.** Starting an alert freed its room among the scheduled, however full the queue was. Edits and corrections took no room. The express headroom was counted from the bound.

**Fix.** What is queued past the bound counts against the scheduled bound, so an accepted alert still starts on time. An edit or a correction needs room if it is for more people, or puts a queued alert off. Urgent express alerts are also counted by themselves.

**Cost.** Such an edit can get 429. The outbox can hold a second express allowance.

**Test.** `scheduled_alerts_that_have_started_*`, `a_lone_urgent_alert_is_taken_*` and `an_edit_or_a_correction_that_widens_*` in `worker/tests/room.rs`.
