# Erasing everything lost a leave that was still to be posted

**Found by** a model testing the app.

**How it showed.** She left, as the app advised, and erased everything a second later. She stayed enrolled, so alerts counted as saved for her.

**Cause.** The code waits up to 2 s for its post, and erasing did not look at it.

**Fix.** Erasing waits up to 10 s for a relay to take it. Otherwise she is told, and asked again.
At first it did not wait for a leave that was itself waiting for the disk. With 700 ms added to each write, that lost the leave.

**Tests.** In `leaving.test.js`. Its last step is for a smaller find: an offer that was made before a join in another tab asked whom it was for, with no way to answer.
