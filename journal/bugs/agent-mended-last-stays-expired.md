# A false expiry stood if the agent's clock was mended last

**Found by** a model testing the core.

**How it showed.** All clocks were an hour ahead for some seconds, so a scheduled alert expired. The relays' were mended, and the agent's 8 s later. The alert stayed expired, and never went.

**Cause.** The agent undid false times once, when a shard went back, and took the later of that receipt and its own clock for the true time.

**Fix.** It keeps the latest time that both clocks have reached, and undoes false times whenever both are behind that. Before, it looked for this only at a start.

**Test.** `a_false_expiry_is_undone_although_this_clock_is_mended_after_the_relays`.
