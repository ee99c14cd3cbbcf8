# An agent stayed slow long after a stall

**Found by** [the run with every phone live](../the-whole-city.md#the-second-run-the-largest-agent-stays-slow), and then brought about on one machine by a model that tested crowds and stalls.

**How it showed.** In that run the largest agent had saved 14,000 of its 94,000 notifications after 36 s. On one machine, an agent that ran for 0.1 s in every 3, for 45 s, was left with 1 channel of 47 for most of three minutes. An urgent alert that was sent half a minute after the stall took up to 86 s.

**Cause.** She took any late offer for a sign of a thin link, even one that had left her late. Each 8 s of that halved her channels, and they came back by a quarter at a time.

**Fix.** Her share falls [only while her own links hold her offers](../thin-links-and-channels.md#the-rule-since-080-only-her-own-queue-counts), and time in which her thread did not run is not counted. After the same stall she offers all 47 channels, and such alerts take 4 s as a rule.

**Cost.** An offer that goes by TCP is followed by an echo.

**Test.** `a_stall_of_her_own_costs_no_channels_and_all_are_published_in_the_second_page_after_it`, with five kinds of stutter, and `relays_that_call_every_offer_late_take_no_channels`. They replace the expected failure `all_lanes_are_back_soon_after_two_minutes_of_lateness`, which drove the old rule's inputs.
