# A repair back across a change of pace cut light readers off

**Found by** a model testing the core.

**How it showed.** A repair went back to a page of the whole pace. Running phones then left every relay as stale, for as long as the void log had lasted.

**Cause.** The newest page was old and no replica had a later one, so the phone took her clock to be fast by that much. By that reckoning the light pace had not begun, so she disbelieved every page that named it.

**Fix.** A version may have begun if her own clock says so too.

**Test.** `so_does_one_that_goes_back_to_a_page_of_the_whole_pace`.

**A wrong guess.** The length of the wait made us look for a page number that had survived the repair.
