# Open: a wrong clock still dates an offline correction if no relay tells of the other copy

It is what remains of [offline-correction-wrong-clock](offline-correction-wrong-clock.md), whose proof holds here.

**How it shows.** As there, but no review is asked for, so the correction is dated by the clock. That happens if the other copy changed the passphrase, if no relay that heard of its changes answers within 2 s of the first link, or if a fast clock dated her last review after those changes.

**Why she is not asked anyway.** With no sign of another copy, that would hold back every correction that was written offline before a power cut.

**Test.** `so_does_one_about_which_no_review_asks`, which is expected to fail.
