# A cancelled alert's warning stays on a new text (open)

**Found by** a model testing the console.

**How it shows.** After the alert that she was editing is cancelled, the console still warns of that when she sends a wholly new text.

**Cause.** The warning belongs to the draft, and emptying the form does not end the draft.

**Not attempted.** There was no time for a fix.

**Test.** Its scene in `crates/console/browser/open-sending.test.js` passes only while the bug shows.
