# A second conflict shows no error (open)

**Found by** a model testing the console.

**How it shows.** If a colleague changes an alert again before "Yes, use mine", hers is not sent, and no error stays on the screen.

**Cause.** Most likely, her answer refills the form, and the preview that follows clears the refusal.

**Not attempted.** There was no time for a fix.

**Test.** Its scene in `crates/console/browser/open-sending.test.js` passes only while the bug shows.
