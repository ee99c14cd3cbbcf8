# Open: relays that are short of processor time make alerts late

**Found by** [the trials of slow leaders](../slow-leaders.md).

**How it shows.** With half the processor time that they had been using, relays published 42 to 72% of their pages, and the slowest alert took 9.5 s to be shown. With one relay starved, the p99 was about a second above that of release 0.7.0. Two such runs counted 5 and 7 new leaders.

**Cause.** Each page costs a relay the same work however little time it has, so rounds are skipped. Phones whose front is the starved relay wait up to 4.7 s before they move. The new leaders were not traced, and may be stale samples.

**Untried cure.** Let a relay that knows it is behind send its phones to another front at once.

**Test.** None yet. The replica's simulation does not charge for computing, so it cannot show the share of pages.
