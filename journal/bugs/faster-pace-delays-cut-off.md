# Open: a phone says too late that it is cut off when pages have just become faster

**Found by** a model that checked a record of loads against the promises.

**How it shows.** Pages go from every 8 s to every 4 s, and a phone loses its network just before the change. It calls itself current for 14 s after an alert was saved, where 10 s are promised. From the light pace to the whole one the excess is 2 s. The alert is not lost.

**Cause.** `State::gap_after_ms` lets a coming version lengthen the least time to the next page, but never shorten it.

**Untried cure.** Take the least time from the coming version's first page, even if that is sooner. It must raise no false alarm for a version that is published late.

**Test.** `a_phone_says_in_time_that_it_is_cut_off_though_pages_have_just_become_faster`, which is expected to fail.
