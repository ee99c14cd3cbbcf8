# Open: strangers can keep the scan of old pages behind

**Found by** the model that built [encrypted backlogs](../encrypted-backlogs.md#what-is-open), by reading.

**How it shows.** Strangers on several networks ask for many different old pages that depart together. In the test, 128 such fetches from eight networks hold a member's page for 54 s, at a partner that prepares two runs a second.

**Cause.** The scan that departed first goes first, however few wait for it. A partner knows nothing of networks, and each network may begin 16 scans every 3 s at a front.

**Untried cure.** Prepare a block once for all fetches within it, or count a scan's lateness by how many wait for it. The second would put a lone member behind a true crowd.

**Test.** `strangers_who_ask_for_many_old_pages_do_not_make_a_backlog_late`, which is expected to fail.
