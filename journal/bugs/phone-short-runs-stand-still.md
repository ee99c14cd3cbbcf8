# Short runs on a thin link never moved a light reader's cursor

**Found by** a model testing the phone.

**How it showed.** With three organizers and 128 kbit/s, eight runs of 10 s left the cursor where it was.

**Cause.** A page counts once every subscription has brought it. Each was asked for the newest 32 pages and for 768 from the cursor, so a run ended before they had any of those in common.
After a crash, the 128 pages before the cursor came first, and were dropped unless all had come.

**Fix.** A run that reads from the cursor asks for the newest 3 pages and the oldest 8, and then for as many more as have passed. Part of the pages before the cursor is kept for the next run.
On real processes every second run now moves the cursor by 128 pages. Storing half-read pages, as was predicted, proved needless.

**Cost.** In those runs, seven more round trips to reach the full window, and fetches that replicas cannot share among phones.

**Tests.** `short_runs_get_on_with_a_backlog_that_takes_several_subscriptions`, and the one after it.
