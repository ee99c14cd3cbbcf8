# A named person who was cut off blocks an edit

**Found by** a model testing the console.

**How it showed.** The console refuses to add someone to a scheduled alert while it names a person who has since been cut off.

**Cause.** A changed audience is checked as a new one, in which all who are named must have a phone. Changing only the text works.

**Fix.** An edit may go on naming anyone whom the alert already names.

**Test.** A scene in `crates/console/browser/mishaps.test.js`.
