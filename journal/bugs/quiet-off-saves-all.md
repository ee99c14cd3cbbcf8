# Turning quiet hours off saved her other choices too

**Found by** a model that tested the app.

**How it showed.** She picked a week as the time to keep alerts, did not save it, and pressed "Turn off" under Quiet hours. Her older alerts were deleted.

**Cause.** The button cleared two boxes and saved the whole form.

**Fix.** It saves what was stored, less the quiet hours, and the form goes back to that.

**Test.** "Turning quiet hours off saves nothing else", in `crates/app/browser/slips.test.js`.
