# A very thin link publishes nothing (partly fixed)

**Found by** [the model of thin links](../thin-links-and-channels.md).

**How it showed.** At the light pace, an agent whose smallest offer took over 1.25 s published nothing, as with six shards on 50 kbit/s.

**Cause.** An offer started half a round early at most, and her portion could not fall any further, so each one was late.

**Fix.** An offer that cannot be smaller starts as soon as she is invited, which gives it 1.75 s. It costs such an agent half a second in which to seal.

**Still open.** One that takes longer is always late: by calculation, below about 42 kbit/s with six shards. An offer has a column for each of a shard's buckets, so a smaller one needs a new form of offer and of receipt. That was not built.

**Tests.** `a_link_that_is_too_thin_for_her_smallest_offer_still_publishes_something` passes. `so_does_one_on_which_that_offer_outlasts_a_round`, at 30 kbit/s, is expected to fail.
