# A preview calls people who opted out "not yet enrolled" (open)

**Found by** a model testing the console.

**How it shows.** A preview counts people who have opted out as "not yet enrolled".

**Cause.** It has one count, `not_enrolled`, for all who have no phone.

**Not attempted.** There was no time for a fix.

**Test.** Its scene in `crates/console/browser/open-sending.test.js` passes only while the bug shows.
