# Beside a frozen tab, a notification can stay for good

**Found by** a review of [the tabs' lock](notification-forgotten.md).

**How it shows.** While one of the app's tabs is frozen, a notification that another raises may stay on the screen after its alert is corrected or erased.

**Cause.** After 2 s a tab goes on without the lock. If another lists notifications just as it raises one, Chrome forgets that one.

**Fix.** After 2 s a tab takes the lock away from the frozen one, and no tab works without it. A second lock keeps two from both doing that.

**Test.** "Beside a frozen tab, two others still take turns", in `device.test.js`.
