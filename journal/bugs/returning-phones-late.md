# K24: phones that return in a crowd missed the 10 s

**Found** in a replay on 48 machines. [returning-phones.md](../returning-phones.md) has the causes: shared addresses, late dials, and feeds that never caught up.

**Fix.** The patch that was left there, with the lead-ins of [lead-ins-lag.md](lead-ins-lag.md) in place of its timetable. A lead-in that is due no longer waits for its network's other pages, as long as the network
has credit (`credit.rs`): a thirty-second of the link, and ten pages for each feed that it holds.

| A third return, and one relay of 12 is silent | Late pages on seeds 2 to 6 | Behind 30 addresses, dialling over 2.5 s, on seeds 1 to 3 | There, the longest for those who stayed |
| --- | --- | --- | --- |
| Before | 27, 0, 0, 5, 7 | 243, 385, 226 | 11.6 s |
| The patch alone | None | None | 6.3 s |
| With one deadline and credit | None | None | 3.7 s |

**Cost.** Lead-ins come later: the longest wait of a phone that returned is 9.0 to 9.3 s, where the patch had 8.4. On about half of the seeds, up to 6 of 560 rounds are skipped, where up to 3 were.

The lag that lead-ins cause was taken to be worked off by all the spare room, but backlog keeps a thirty-second. At a fill of 95% the excuse ran out before the lag did, and the pace fell. It now allows for that.
**What failed:** giving backlog an eighth of its share until the lag was gone. Phones then took their backlog for withheld and changed relay: 3,600 handshakes for 2,400, and more skipped rounds. Excusing 2 s of lag, not 1.5, changed nothing.

**Tests:** the city's `phones_that_return_are_never_late_*`, which were expected failures.

## On real processes

8 relays, 3,000 phones, 30 organizers and 18,750 notifications on a rota, with `--lossy --full-uplinks --mesh-mbit 3 --cold`. One run each, at different times on a crowded machine, so the rows compare only roughly.
The new relay is an unoptimized build of the first commit of this fix. A third return after 40 s, 11 s into the surge.

| Relay; phones and agents | A third return: late, of 3,023, backlog included; the longest while online | Mixed readers and `--greedy 300`: the longest for streams; polls; light; dozing |
| --- | --- | --- |
| 0.4.0; 0.4.0 | 143; 20.6 s | 5.4; 4.3; 14.5; 58.8 s |
| New; 0.4.0 | 1; 5.3 s | 0.8; 0.8; 8.0; 60.3 s |
| New; today's, unoptimized | 409; 29.7 s | 4.9; 8.9; 49.3; 61.7 s |

0.4.0's dozing phones were not late here, so these runs show only that the fix for those does no harm. Those of the last row dialled slowly, and probably lacked processor time.
Light readers had a median of 23 s there, without the greedy client too. With 400 phones and no limit on uplinks, the same programs had none late, and light readers a median of 4.7 s.
The same load, with mixed readers, no greedy client and no crowd, was played again, once for each row:

| Programs | Light readers from saved to shown: median; longest | Streams |
| --- | --- | --- |
| Optimized | 3.8; 7.7 s | 0.2; 1.2 s |
| Optimized, from before opinions were asked side by side | 5.3; 10.2 s | 0.2; 2.2 s |
| Unoptimized | 4.8; 8.6 s | 0.5; 4.1 s |
| Unoptimized, with the one process of all 3,000 phones stopped for 0.2 s in every 0.3 | 15.6; 27.3 s | 1.4; 12.9 s |

So starving that process brings the pattern back, and nothing else that we tried does. Light readers suffer most, presumably since an alert takes them several exchanges in a row.
With 300 organizers on a rota, 400 light readers, `--lossy` and one of six relays silent, none of 432 alerts took over 7.1 s.

**A tester's runs**, with optimized programs, one each. With 3,000 mixed phones and no crowd, none was late. With a third returning, 22 of 816 alerts that were saved after the return took over 10 s, against 51 of 637 in 0.4.0. With `--greedy 300` as well, 168 of 3,027 were late, and there is no figure for 0.4.0. They were [light readers and polling phones](pulling-phones-late.md), and [alerts that began long before](scattered-alerts.md).
