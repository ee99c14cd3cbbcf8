# After a lost answer, the console does not say that the alert may have gone (open)

**Found by** a model testing the console.

**How it shows.** If the answer to Send is lost, the console says only that Lantern is not answering, though the alert may have gone.

**Cause.** Every request that fails on the way gets the same words.

**Not attempted.** There was no time for a fix.

**Test.** Its scene in `crates/console/browser/open-sending.test.js` passes only while the bug shows.
