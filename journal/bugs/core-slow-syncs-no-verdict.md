# A run that got every page late never ended

**Found by** a model testing the core.

**How it showed.** A replica took 2.7 s for each sync. `run --once` said neither that it was current nor that it was cut off.

**Cause.** No page was recent enough for the first, and each put off the second as if it were part of a backlog.

**Fix.** Pages put that off only for 30 s after the cursor last gained on the present. Such a run now says `CUT OFF` after about 45 s.
I first allowed them no time. On an overloaded machine a run then said `CUT OFF` just before it caught up, probably for that reason.

**Cost.** So does a run whose link carries pages no faster than they are made. The warning errs on the safe side: pages that are only a few seconds late raise it too.

**Test.** `a_run_that_gets_every_page_late_still_says_how_it_stands`.
