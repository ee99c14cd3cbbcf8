# A restore was confirmed before cut-offs were repeated

**Found by** a model testing the console.

**How it showed.** A stolen phone was cut off after a backup. The organizer restored, and followed the guide, which confirmed the review in step 3 and repeated cut-offs in step 4. An overdue alert reached the stolen phone in between. The list of what to redo vanished at Confirm.

**Cause.** One list mixed steps that must come before anything is sent with steps that the agent refuses until after the review. It could not be done in order, and nothing asked whether it had been.

**Fix.** The review has two lists, `redo` and `afterwards`. The console, and the command on a terminal, show the first and ask whether it is done before they confirm. The console keeps the second above every screen until she dismisses it. The guide has that order.

**Test.** "a restored agent sends nothing until each alert and invitation is decided", in `console/browser/roster.test.js`.

**Cost.** One more question. A program that posts decisions is not asked, and the agent cannot check her answer, since the cut-off was on the lost disk.
