# A named person who was cut off blocks an edit (open)

**Found by** a model testing the console.

**How it shows.** The console refuses to add someone to a scheduled alert while it names a person who has since been cut off.

**Cause.** A changed audience is checked as a new one, in which all who are named must have a phone. Changing only the text works.

**Not attempted.** There was no time for a fix.

**Test.** Its scene in `crates/console/browser/open-sending.test.js` passes only while the bug shows.
