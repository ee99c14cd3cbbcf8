# Open: an agent that is seldom awake falls behind with receipts

**Found by** the model that fixed [long gaps](long-gaps-repeat.md), by arithmetic.

**How it shows.** A long text that spans a sleep is shown, but counts as saved only once the agent has every receipt of that sleep, or stays awake for a whole try.

**Cause.** Missed receipts came two at a time. That is 40 a second at a round trip of 50 ms, and a city makes 24, so an agent had to be awake for two fifths of the time.

**What is fixed.** The window grows by one with each answer that meets no queue, up to one request for each shard. It halves when an answer takes 100 ms longer than the quickest, and is two again when one is overdue.
In the simulation an agent that is awake for a tenth of the time keeps up. Its relays answer at once, and real ones pace their reading of old pages.

**Cost.** Relays do the same work sooner.

**What is left.** A relay serves one request for each shard and agent. At 50 ms that is 40 pages for each page awake, which is too few for a minute an hour. A fix needs requests for ranges, or [receipts that close a gap](missed-receipts.md). There was no time to build either.

**Tests.** `an_agent_that_is_awake_a_tenth_of_the_time_keeps_up` and `old_receipts_make_no_long_queue_on_a_thin_link`. `so_does_one_that_wakes_for_a_minute_an_hour` is expected to fail.
