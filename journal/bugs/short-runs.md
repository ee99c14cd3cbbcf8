# Short runs behind a cache never read their backlog

**Found by** a model testing the phone, as a lead.

**How it showed.** On real processes a phone was away for 175 pages, and then ran for 8 s at a time behind a cache that adds 60 ms. After four runs its cursor had not moved, and an alert from its absence had not come. With no delay one run read it all.

**Cause.** The last 160 pages come newest first, and a cache gives one a round trip, so they take about 10 s. The cursor moved only after that, and a run's end drops the pages ahead of it.

**Fix.** Behind a cache a further connection reads from the cursor meanwhile. A copy of that phone showed the alert in its first run, and each run moved the cursor by 83 to 111 pages.
Taking turns on one connection was not tried: it would halve the recent pages that a run shows.

**Cost.** One more connection to the cache for those seconds. If the link is the limit, the two share it. A phone that is away for more pages than a run can read still falls behind.

A model testing the fix found that it is a loss behind a cache that allows a client two requests at once, since the third draws 503s. A backlog took 18, 22, 24 and 29 s, against 12 to 14 s before. Behind a cache with no limit it takes 6 to 8 s.
Short runs showed 25 of 99 alerts against 52, and 33 of 104 against 40, and the cursor hardly moved. Nothing was tried against that.
The fix also does nothing for the cursor of short runs that are killed, since that is stored only at a stop or every 512 pages.

**Tests.** `short_runs_read_a_backlog_through_a_cache`, and two beside it for repeated and pruned pages.

**Without a cache** (`short-runs-on-a-thin-link`, now closed). The same happened if no run was long enough for the link to carry 160 pages, about 740 kB.
A second request beside every feed would compete in each returning crowd, and storing the pages ahead changes what a restart shows to relays.
So the phone counts the runs that ended with pages ahead of an unmoved cursor. After two, every second run reads from the cursor. The count changes only as a run ends, which relays see anyway.
The test is `so_they_do_on_a_link_that_carries_fewer_than_the_recent_pages_in_a_run`. A run that is killed stores no cursor, so runs that are always killed within 512 pages still get nowhere.
