# A change to slower pages made phones say CUT OFF

**Found by** a model, as a lead. We then showed it in the phone's simulation.

**How it showed.** When pages went from every 4 s to every 40 s, a phone that lacked nothing said `CUT OFF` until the first slow page came.

**Cause.** She expected the next page by the pace of the last one.

**Fix.** If a version begins before that page would be due, she goes by the round in which the new pace has its next page.

**Test.** `a_phone_is_not_cut_off_by_the_first_long_gap_of_a_slower_pace`.
