# One address's backlog went ahead of others' new pages

**Found** by a model testing the guards of 0.6.0.

**How it showed.** Whole readers took a third of each uplink. One address then fetched old pages by subscription without a pause, and their alerts were late.

**Cause.** Subscriptions could take nine tenths of the uplink ahead of whole readers, even for a backlog.

**Fix.** The pacer's backlog makes way for whole readers' new pages, as it does for the mesh. It yields three bytes for each that it sends, since without a bound a crowd of feeds could stop every fetch.

**Cost.** On a link that whole readers fill, fetches get about a quarter of what they did. Whole readers who need over three quarters of what is spare can still be slowed.

**Test.** `an_endless_backlog_leaves_most_of_the_link_to_whole_readers_new_pages_and_still_moves`.

**On real processes.** 0.6.0 showed three alerts of three late, by up to 40 s or more. With the fix, 18 came within 0.9 s. An earlier run of the same build, while the machine's load was in the hundreds, had one of ten at 14 s.
