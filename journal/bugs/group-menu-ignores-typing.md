# Typing in the Group menu selects nothing (open)

**Found by** a model testing the console.

**How it shows.** Typing a name in the console's Group menu selects nothing.

**Cause.** Each label begins with an invisible character that isolates its direction, and the browser matches from the start.

**Not attempted.** There was no time for a fix.

**Test.** Its scene in `crates/console/browser/open-sending.test.js` passes only while the bug shows.
