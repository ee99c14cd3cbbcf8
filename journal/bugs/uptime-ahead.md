# N12: receipts never pulled the agent's time back

**Found by** a model reading the code against its dependencies.

**How it showed.** The wall clock and uptime gained a minute together, and a scheduled alert expired unsent.

**Cause.** The bound was the largest offset that any receipt had ever given, run on by uptime without limit.

**Fix.** [Certified time](../certified-time.md) comes from the newest receipt alone, and ends with a suspension or after a minute.

**Cost.** After waking, scheduled alerts wait for one receipt.

**Test.** `worker/tests/clocks.rs`: `uptime_that_gains_with_the_clock_certifies_nothing`.
