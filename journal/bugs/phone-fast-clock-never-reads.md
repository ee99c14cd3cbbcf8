# A fast clock and an announced change stopped all reading

**Found by** a model testing the phone.

**How it showed.** A member joined with a clock nine days fast, while a return to the whole pace was announced. Her phone read no page, and did not name its clock.

**Cause.** The oldest version of the backlog was guessed from that clock, and was later than the newest. The range between them was empty, so no page seemed to need a subscription.

**Fix.** The range always holds the version that new pages are said to name.

**Cost.** None.

**Tests.** `a_clock_by_which_an_announced_pace_has_long_begun_costs_no_alert_and_is_named`.
