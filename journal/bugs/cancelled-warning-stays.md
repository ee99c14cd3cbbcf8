# A cancelled alert's warning stays on a new text

**Found by** a model testing the console.

**How it showed.** After the alert that she was editing is cancelled, the console still warns of that when she sends a wholly new text.

**Cause.** The warning belongs to the draft, and emptying the form does not end the draft.

**Fix.** Emptying the text of a new alert drops the warning.

**Test.** A scene in `crates/console/browser/mishaps.test.js`.
