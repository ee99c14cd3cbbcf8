# Typing in the Group menu selects nothing

**Found by** a model testing the console.

**How it showed.** Typing a name in the console's Group menu selects nothing.

**Cause.** Each label begins with an invisible character that isolates its direction, and the browser matches from the start.

**Fix.** In every menu a leading name is followed by a left-to-right mark instead. One that has direction controls of its own is still isolated.

**Test.** A scene in `crates/console/browser/mishaps.test.js`.
