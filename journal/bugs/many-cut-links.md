# Many cut links between replicas made a subscriber late

**Found by** the check, with seed 31640: nine alerts were late, the worst by 22.5 s.

**Cause.** The phone tried one front after another, and each replacement of a partner began her wait again.

**Fix.** [One deadline for each owed page](../deadlines-and-queues.md). While a page is late she asks a majority for their keys, which say whom each front hears. So she picks a front that has partners, or knows that none has.

**Test.** `links_that_are_cut_between_replicas_make_no_page_late`.

**A wrong guess.** We took the test's failure for the phone's. Its 16 seeds passed as soon as it ran against [the real front](../real-fronts-in-tests.md), which names a silent partner in half the time.
