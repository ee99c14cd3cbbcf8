# Replicas that restarted in quick waves made a subscriber late

**Found by** the replay's row `peak-waves`.

**Cause.** A restarted replica stayed barred at each front that had lacked it. Stand-ins were sealed to keys that the restart had erased, and were then barred too.

**Fix.** A key that is new, or offered again, lifts the bar. A replica that could not open its seed may get it again under its new key. See [deadlines and queues](../deadlines-and-queues.md).

**Test.** `a_phone_is_in_time_if_replicas_restart_before_the_last_ones_have_partners`.

**A wrong guess.** Its first 60 seeds passed as soon as it ran against [the real front](../real-fronts-in-tests.md), before the phone was changed.
