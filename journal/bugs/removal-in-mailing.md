# Removing people during a mailing hung the agent

**Found by** a model testing a record of requests. The fix for [N73](edits-starve-alerts.md) had caused it.

**How it showed.** Removing 2,000 people who each awaited four alerts took 13 s in one step, and an urgent alert waited.

**Cause.** The roster no longer said where a lost phone had been, so each alert was abandoned in all 256 buckets, and every shard planned again.

**Fix.** An edit reports those buckets, and an alert is abandoned only where it is unsaved.

**Test.** `removing_people_who_each_await_an_alert_*` compares a thread's processor time with that of a start: 21 times as much before, and 1.2 after.
