# N34: a correction, cancel or edit replaced a colleague's version unseen

**Found by** models testing the console and the send path.

**How it showed.** Two corrections that were sent at once both went, a cancel stopped an edit that she had not seen, and `org send --corrects` and `org edit` took any earlier id.

**Cause.** Only the browser looked for corrections, a cancel took any id, and the commands looked the present id up.

**Fix.** The agent refuses an outdated id for all three, and a cancel of an alert whose replacement is still open. A correction says with `seen` how far its author has looked. Without that, only another login's newer version refuses it, so that a program can still correct its own alert twice.

**Cost.** A script that cancels by the id from before an edit gets 409.

**Test.** `nobody_cancels_or_corrects_a_version_that_she_has_not_seen` in `worker/tests/corrections.rs`, `regressions/alerts`, and a step of the console's `colleagues.test.js`.
