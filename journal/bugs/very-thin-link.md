# A very thin link publishes nothing (open)

**Found by** [the model of thin links](../thin-links-and-channels.md).

**How it shows.** At the light pace, an agent whose smallest offer takes over 1.25 s publishes nothing, as with six shards on 50 kbit/s.

**Cause.** An offer starts half a round early at most, and her portion cannot fall any further, so each one is late.

**Not attempted.** There was no time for a fix.

**Test.** `a_link_that_is_too_thin_for_her_smallest_offer_still_publishes_something` is expected to fail.
