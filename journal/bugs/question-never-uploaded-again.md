# A phone stopped uploading a question that every front had lost twice (fixed)

**Found by** the check's `forgery`, whose replicas restart often and keep no questions. It was never released.

**Cause.** A front that calls for a question after two uploads is left, so that a liar cannot use up her data. She remembered only the last front that had called.
Once all six had had two uploads, each got the hash alone, called for the bytes, and was left for the next. She got no page until the question ended, which takes up to 23 hours.

**Fix.** She remembers every front that has called, and uploads when she next asks it. She also forgets the counts once more fronts have had two uploads than can be faulty, so she leaves at most two in a row.
`she_is_in_time_though_every_front_loses_it_again_and_again` tests it.
