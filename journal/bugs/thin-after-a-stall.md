# Open: an agent stays slow long after a stall

**How it shows.** In [the run with every phone live](../the-whole-city.md#the-second-run-the-largest-agent-stays-slow), the agents of one machine used a small part of their channels. The largest had saved 14,000 of its 94,000 notifications after 36 s, although its computer had time to spare at the send.

**Cause,** as far as we can infer it. An agent whose offers come late takes its link for [thin](../thin-links-and-channels.md), whatever made them late. It tries for more only slowly, and each try that fails doubles the wait, up to over an hour.
In the test, two minutes of lateness leave it short of its eight lanes for 64 s more.

**Why it is open.** The rule may not look at what waits to be sent, or relays would see a surge. Quicker tries cost a link that really is thin most of its room. Telling a stall of her own computer from a full link has not been tried.

**Test.** `all_lanes_are_back_soon_after_two_minutes_of_lateness`, which is expected to fail.
