# N13: waits that were given under a slow clock counted for nothing

**Found by** a model testing the send path.

**How it showed.** With the clock two hours slow, `--expires 1h` expired unsent and `--at 1h` went at once, as soon as the clock was set.

**Cause.** A wait was added to the wall clock and stored as a bare time.

**Fix.** While no receipt bears the clock out, a wait is stored with that clock's setting, and [moves when it is set](../certified-time.md). So does the time of an alert for now.

**Cost.** Setting the clock signs the queued alerts again. The store has a new format.

**Test.** `worker/tests/clocks.rs`: `a_wait_is_as_long_as_it_was_given_whatever_the_clock_said`.
