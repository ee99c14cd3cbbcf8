# After a lost answer, the console does not say that the alert may have gone

**Found by** a model testing the console.

**How it showed.** If the answer to Send is lost, the console says only that Lantern is not answering, though the alert may have gone.

**Cause.** Every request that fails on the way gets the same words.

**Fix.** It says that the alert may have gone, and that pressing Send again sends it only once.

**Test.** A scene in `crates/console/browser/mishaps.test.js`.
