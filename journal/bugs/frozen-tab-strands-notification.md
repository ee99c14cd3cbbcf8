# Beside a frozen tab, a notification can stay for good (open)

**Found by** a review of [the tabs' lock](notification-forgotten.md).

**How it shows.** While one of the app's tabs is frozen, a notification that another raises may stay on the screen after its alert is corrected or erased.

**Cause.** After 2 s a tab goes on without the lock. If another lists notifications just as it raises one, Chrome forgets that one.

**Not attempted.** There was no time for a fix.

**Test.** Its step in `crates/app/browser/device.test.js` passes only while the bug shows. The race is inside Chrome, so it skips the 2 s and tries up to 1,000 times.
