# K27: dozing phones were late, and a client that redials was never greedy

**Found** by a model reviewing returning phones on real processes, and later in the city's simulation.

**Cause.** All that a dozing phone reads was backlog, which had no deadline. The room that was kept for it is an average, and at most nine tenths of the spare room. But phones wake in bunches, a relay may be 96% full,
and a client that takes just the spare room leaves no more than that average. Three more causes showed once that was mended:

- A relay that owed a dozing phone its backlog asked that very phone to move, and the next relay took it for one whose 10 s were over.
- A relay that has just restarted lacks the older pages, and the phone's pulls from a replica had no priority.
- A bunch of wakers tripped the limits that keep a crowd from being hurried.

**Fix.** While few phones come back, their whole backlog is due, and passes new pages as a lead-in does. So do their pulls of recent pages. Such a phone is not asked to move.
Each network has credit for a thirty-second of the link. A feed's first pages beyond that credit count towards greed, but only against that network: counting them against all made a carrier greedy beside a client that redials.

| Dozing phones' late pages, of about 13,700, on seeds 1 to 3 | One relay of 12 is silent | A client has 40 feeds on each |
| --- | --- | --- |
| Before (seed 1) | 84 | 210 |
| The old patch for shared addresses (seed 1) | 86 | 265 |
| Whole backlogs are due, up to 2.5 s of the link (seed 1) | 0 | 0 |
| That, once moves were prompt | 17, 82, 2 | 2, 12, 8 |
| No moves for them, hurried pulls, and up to 4 s | 0, 3, 0 | 0, 0, 0 |

The last three came when a relay stopped hurrying at a lag of 1.5 s. It now stops at 2.5 s. Seeds 7 to 12, which nothing was tuned to, had none late in either case.

**The fix brought a fault.** The room that is kept for steady backlog went to a client that pulls, and dozing phones were hurried on top of it, so 9 rounds were skipped. Room is now kept only for backlog that has no credit
(`a_client_that_pulls_beside_dozing_phones_*`). Before all this, that client made 768 pages late.

**Cost.** Beside dozing phones, others' longest wait rose from 0.9 to 1.8 s with the client, and from 1.8 to 2.0 s without. A relay cannot tell a dozing phone from one of a crowd, so one that wakes within about 12 s of a crowd's return waits with it.
A client that closes all its connections gets a new name, and so new credit.

**Tests:** the city's `polling_and_dozing_phones_*`, which allowed 75 s and now allows none to be late, and `a_client_that_takes_the_spare_room_*`. Both cases were expected failures.
The dispatcher's `a_few_phones_have_their_whole_backlog_*` and `a_client_that_redials_*` were written after the fix.
