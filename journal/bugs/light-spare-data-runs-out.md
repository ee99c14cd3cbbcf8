# A light reader with no team waits once her spare data is used (open)

**Found by** the model that fixed [light-needs-four-holders](light-needs-four-holders.md), of which it is the rest.

**How it shows.** The majority that she reaches needs a replica that is cut off from all that hold the page, or a newcomer that has not started. If two replicas can answer together, she reads encrypted for about four hours a day in a city. Otherwise she reads whole pages for about six minutes. Then she waits. Nothing is lost, and `agree encrypted-reads` or `agree whole-reads` lifts the limit.

**Why it is open.** [No way is left](../borrowed-pages.md#why-the-rest-cannot-be-closed) within both the colluders and the data that she agreed to.

**Test.** `a_phone_whose_spare_data_is_used_is_in_time_with_no_team`, an expected failure.
