# Killed runs that carried under 160 pages reached no old alert

**Found by** a model, while it fixed [longer killed runs](phone-killed-runs-never-reach-old-alerts.md).

**How it shows.** Ten runs each carry about 100 pages, and are killed. They show recent alerts, but never one from the start of the absence. In a city 160 pages take about 200 kB, which is 13 s on 128 kbit/s. One longer run mends it, and nothing is lost.

**Cause.** A record's text may lie in the 128 pages before it, so a run reads those again before it passes its cursor. The native phone keeps them only at a clean stop, and the browser app never does.

**Fix.** After a run that was cut short, both shells store those pages with the other rows, one row each. They do so when they would store the cursor: at multiples of 32 pages, and at most once a second. No alert decides that, so the next run's first request shows none. The rows go once the phone is level, or goes back.

**Cost.** Up to 129 more rows while runs are being cut short. That is about 200 kB with encrypted reads, and 14 MB with a city's whole pages. A run must still carry 32 pages to get anywhere.

**Test.** `runs_that_are_killed_within_the_pages_before_the_cursor_reach_an_old_alert_too`.
