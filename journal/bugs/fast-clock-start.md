# N11: an agent that started with a fast clock expired, erased and sent early

**Found by** models testing the send path, the whole system and the operator's tools.

**How it showed.** After a restart two hours fast, a queued alert ended `expired` and unsent. A year fast, all history was erased. An alert for an hour later went at once.

**Cause.** Until the first receipt the worker's time was the bare wall clock, and only the start of a scheduled alert asked whether it was certified.

**Fix.** Starting, expiring, erasing and a repair's check of expiry take [certified time](../certified-time.md), and wait without it.

**Cost.** A minute after the last receipt, alerts stop starting and expiring until the next. They could not go meanwhile. The store has a new format.

**Tests.** `worker/tests/clocks.rs`: `a_start_under_a_fast_clock_*`, `before_any_receipt_*`.
