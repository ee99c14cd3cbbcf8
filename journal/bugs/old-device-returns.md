# An old device that gets its place back sends what the successor cancelled

**Closed** after 0.5.0: [an alert keeps one id, and a replaced device never returns](../revisions.md). What follows is from before that.

**Found by** a model testing the console, 2 times of 2.

**How it showed.** The successor cancelled a kept alert, which fell due in her time. A withdrawal of the handover was then published late, with `--yes`, and the old device sent the alert. If she had edited it, phones showed both texts.

**Cause.** Only a device that has reviewed a restore holds alerts back. And by the directories the handover is void, so the time was the old device's own.

**Tried.** Holding what falls due after the time of any version that lists another device, void or not. That cures it, but also holds every later alert after a withdrawal that was in time, which is the usual case.
`the_old_device_sends_unasked_after_a_handover_that_was_withdrawn_in_time` failed, so we undid it.

**Not tried.** Having the old device store when it heard of each withdrawal and when it was back, as a successor does.

**Test.** `the_old_device_holds_what_fell_due_before_a_late_withdrawal` is expected to fail, as `old-device-returns`.
