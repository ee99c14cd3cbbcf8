# Three faults in the hold for keys that were erased too soon

**Found by** a model testing [that hold](clocks-ahead-erase-keys.md) on real processes, before its release.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A held alert went a day before the phone could open it, and counted as saved | An agent keeps yesterday's key, and a phone does not | The hold lasts until the day that the clocks showed | `it_is_held_until_the_day_that_the_clocks_showed` |
| A phone that was cut off was never told | Notices were not held | They are held too, and do not keep other notices waiting | `so_is_the_notice_to_a_phone_that_is_cut_off_meanwhile` |
| With a laptop three days slow, `org sent` asked for new invitations | The reason took the clock to be right | It names the clock, unless receipts bear that out | `a_slow_clock_is_not_taken_for_erased_keys` |

The first and third scripts now pass. The second wants the notice within 80 s, which no key allows: the phone says "enrolled" until the hold ends.

**Cost.** The hold is a day longer, also for phones whose clocks were right, since the agent cannot tell those apart. So it now also follows a first receipt that was only one midnight early.

**Its tester** found no loss, and two false statuses that these fixes caused. Held notices to replaced phones kept the advice to invite people again, and now give a warning of their own (`the_held_notice_to_her_old_phone_is_then_only_a_warning`).
A clock that stepped back 8 s over midnight gave that advice too, which a hold of 10 s or less no longer does (`nor_is_a_small_step_back_over_midnight`). Shortening the hold instead would seal its last alerts with the erased day's key.
