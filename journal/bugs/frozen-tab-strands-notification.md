# Open: beside a frozen tab, a notification may stay for good, since its fix is unproved

**Found by** a review of [the tabs' lock](notification-forgotten.md).

**How it shows.** While one of the app's tabs is frozen, a notification that another raises may stay on the screen after its alert is corrected or erased.

**Cause.** After 2 s a tab goes on without the lock. If another lists notifications just as it raises one, Chrome forgets that one.

**Fix.** After 2 s a tab takes the lock away from the frozen one, and no tab works without it. A second lock keeps two from both doing that.

**Test.** "Beside a frozen tab, two others still take turns", in `device.test.js`. It shows that tabs take turns, and not that no notification is stranded.

A stricter test races 1,000 notifications against a tab that never stops taking the lock. It passed once in 146 s on two cores, and had no verdict after ten minutes on twelve. We did not trace why.
Since its time has no bound, it is kept as `frozen-tab-race` in [experiments](../../experiments/unchecked-fixes/README.md), and is not among the tests.
