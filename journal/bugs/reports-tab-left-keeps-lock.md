# A tab that she had left kept the app's lock

**Found by** a model that tried other projects' bug reports.

**How it showed.** She had two tabs, and went to another site in the first. The second, in the background, notified an urgent alert ten minutes late.

**Cause.** Chromium kept the first page for its Back button, with its worker and the lock. Only a visible tab took over from a silent one.

**Fix.** A tab ends its worker on `pagehide` and `freeze`, and starts one when it is back. A hidden tab now takes over too, counting silent seconds by its waiting worker, since its own timers may be slowed.

**Cost.** Going back to the page starts a new reader.

**Tests.** `tabs.test.js`. It sends the events itself, since Playwright cannot drive a cached page. The script that found the bug uses the real cache, and passes.
