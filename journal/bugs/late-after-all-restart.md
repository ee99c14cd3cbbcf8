# K28: pages were late after all relays restarted

**Found** in the city's simulation, with 48 relays.

**Cause.** Handshakes went latest first. A phone whose four dials had grown old was passed by everyone who dialled later, even by phones that were only changing relay, and had no feed for 11 s.
Once pages flowed, handshakes also fell to a fifth of the link, although their phones had waited longest.

**Fix.** Handshakes go in order. One that has waited 7 s goes to the back, since a long queue would otherwise serve only phones that are about to give up. In a relay's first 20 s they weigh as much as new pages.

| 48 relays and 4,800 phones | Late pages, of 194,000, on seeds 1 to 3 |
| --- | --- |
| Before; with the new lead-ins (seed 1) | 80; 79 |
| Handshakes in order | 1, 8, 4 |
| That, with a third of the link | 1, 0, 0 |
| That, with half of it for 20 s | 0, 0, 0 |

Of six seeds that nothing was tuned to, seed 12 had one page late, by 0.2 s. A relay that is starting now asks nobody to move while handshakes wait. Seeds 7, 9, 10 and 12 to 14 then had none.

**Cost.** For its first 20 s, a flood of dials can take half of a relay's link. **The margin is thin:** the slowest page comes 8.9 to 9.7 s after the majority is back. Each phone still makes 2.4 handshakes, since one that is
told to wait dials the next relay. Keeping its request until the relay has caught up, or having the phone wait, would gain most. Neither was tried, and phones that poll were not looked at.

**Test:** `when_all_48_relays_restart_no_page_is_late`, which was an expected failure.

## With six replicas

The same run then had 30 late pages of about 194,000. Tracing those phones showed two causes. Every second dial went to a replica, so some relays had a queue of 7 s and a link that lagged by 4 s.
And a new feed's first page counted as just published, so it waited behind all others there. The phone gave its dial up after 10 s, with the answer about to come.

**Fix.** In a relay's first 20 s, the first page of a phone that has had none since the stop passes new pages. A phone that has two dials queued, one of them at a replica, no longer prefers a replica for the third.

| Rules | Late pages on seeds 1, 2, ... |
| --- | --- |
| Before | 30 |
| A phone that is told to wait makes no dial for 2 s; 3 s | 17, 34; 19, 36 |
| A second dial after 1.5 s, not 2.5; after 4 s | 20, 19; 54, 68 |
| Fewer dials to replicas | 8, 17 |
| No preference for replicas, which a phone needs when every follower is down | 0, 0 |
| Every new feed's first page passes others. Phones that only change relay then add to the lag | 0, 0, 0, 0 |
| Only that of a phone which was cut off | 0, 0, 0, 0, 0, 1, 0 |
| **That, and fewer dials to replicas** | None on 14 seeds. The slowest page comes 8.0 to 9.1 s after the majority is back |

The test has the city's six replicas again, at both paces, and two more seeds. Phones that poll are in time too. [Light and dozing ones](pulling-phones-late.md#what-stays-open) are not always.
