# On a new device, a restore's alerts went on one lane

**Found by** a model testing the operator's tools.

**How it showed.** With 6 lanes, 45 notifications were saved a second and not 243, and new alerts waited behind them.

**Cause.** The review booked them before the agent had heard the version that lists it, with one lane as a guess, and those timetables were kept.

**Fix.** Nothing that is booked while the device has no entry is stored, or takes places. It is booked once the entry is known.

**Cost.** None.

**Test.** `a_restore_that_is_reviewed_before_the_device_is_listed_*` in `worker/tests/room.rs`.
