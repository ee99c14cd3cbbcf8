# Runs that were killed, and tabs that were closed, never reached old alerts

**Found by** a model that tested the phone, on the command line and in Chromium.

**How it showed.** A phone with encrypted reads had missed 1,000 pages. Six runs were killed after 650 pages each. They fetched the same newest pages, and an alert from the start of the absence never came.
Closing the app's tab counts as a kill, so a member who only glanced at the app met this in plain use.

**Cause.** An encrypted backlog comes newest first, and moves the cursor only at its very end. The phone read from the cursor after two runs that had got nowhere, but it counted a run only at a clean stop.
Even then, a killed run lost its progress unless it passed a multiple of 512 pages.

**Fix.** The stored count is now what the next run needs if this one ends at once. It rises with the first page that comes ahead of the cursor, and falls to 0 when the phone is level.
After one such run the backlog is read in order, behind the newest 160 pages. That run stores its cursor at multiples of 32 pages, and waits a second or a quarter of its age between two writes.
The reader's reports and their times decide all of this, so no alert does. The one second is what checkpoints of 512 pages already took on a fast link, so a kill is no likelier to show how far the keeper lagged.

We did not count a run as it began, which would have saved a write. A run with no network would then have counted too.

**Cost.** Two more small writes in most runs. A phone whose last run was cut short does not share the replicas' newest-first scan with others.
The first run after an absence still goes newest first, and moves no cursor if it is cut short.

**Tests.** `simulation/subscribed/encrypted/short_runs.rs`. On real processes the alert came in the second run, four times of four, and in Chromium in the second visit. [Very short runs](killed-within-the-lookback.md) needed a fix of their own.
