# A phone said too late that it was cut off when pages had just become faster

**Found by** a model that checked a record of loads against the promises.

**How it shows.** Pages go from every 8 s to every 4 s, and a phone loses its network just before the change. It calls itself current for 14 s after an alert was saved, where 10 s are promised. From the light pace to the whole one the excess is 2 s. The alert is not lost.

**Cause.** `State::gap_after_ms` lets a coming version lengthen the least time to the next page, but never shorten it.

**Fix.** Where a faster pace begins before the next page was due, the phone expects that page when the new pace has it. A version that came by hand may never be published, so with one of those it still allows the old pace's page its usual time.

**Cost.** If relays serve a much faster version and then start it late, a phone can say `CUT OFF` until the next page.

**Test.** `a_phone_says_in_time_that_it_is_cut_off_though_pages_have_just_become_faster`.
