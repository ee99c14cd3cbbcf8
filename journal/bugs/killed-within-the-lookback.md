# Killed runs that carry under 160 pages reach no old alert (open)

**Found by** a model, while it fixed [longer killed runs](phone-killed-runs-never-reach-old-alerts.md).

**How it shows.** Ten runs each carry about 100 pages, and are killed. They show recent alerts, but never one from the start of the absence. In a city 160 pages take about 200 kB, which is 13 s on 128 kbit/s. One longer run mends it, and nothing is lost.

**Cause.** A record's text may lie in the 128 pages before it, so a run reads those again before it passes its cursor. The native phone keeps them only at a clean stop, and the browser app never does.

**Why it is open.** The cure is to store those pages as they come, in both stores. That was not tried.

**Test.** `runs_that_are_killed_within_the_pages_before_the_cursor_reach_an_old_alert_too`, an expected failure.
