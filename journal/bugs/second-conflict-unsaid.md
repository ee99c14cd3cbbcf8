# A second conflict shows no error

**Found by** a model testing the console.

**How it showed.** If a colleague changes an alert again before "Yes, use mine", hers is not sent, and no error stays on the screen.

**Cause.** Her answer refills the form, and the preview that follows clears the refusal.

**Fix.** The event by which the form announces its own refilling no longer counts as her doing something else.

**Test.** A scene in `crates/console/browser/mishaps.test.js`.
