# A city and a country on separate machines

One machine left [two questions](country-scale.md#questions-for-separate-machines) open. Every figure here is of one run, at the light pace, with the product of 104f1dbf.

The machines were virtual, on AMD EPYC processors whose speeds differ by up to a factor of two. Every path had 1,500-byte packets, a round trip of 60 ms and 1% loss each way.
Packets went through tunnels that ran on each machine's own cores. Those took more processor time than a relay did, and one thread of theirs limited its packets.
All these runs, and those of [the restart](bugs/restart-storm.md), took 595 core-hours. About a third of that was machines standing idle between runs.

## Do 2,000 agents and 120 relays keep every round?

Yes. `machines-country` ran on 120 relays of 3 cores, 40 machines of 6 cores for agents, and 16 of 4 cores for 16,000 live phones. The other members' phones were played afterwards, on the published pages.

| | Target | Measured |
| --- | --- | --- |
| Notifications | About 7,800,000 | 7,500,400, all right |
| Wait, p99 | 25 s | **25.07 s**, and 26.3 s for the live phones. The median was 12.7 s and the longest 30.3 s |
| A lone alert, p99 | 10 s | 5.0 s in one column, and 9.1 s in two |
| Saved to shown | 10 s | At most 2.4 s |
| Rounds that left no page | None | 0 of 2,040 |
| A phone of one or two organizers | 10.5 MB a day | 10.3 |

A relay took 0.27 to 0.44 core and at most 768 MiB, with about 130 phones. An agent took 0.031 core and 29 MiB.

The p99 misses by 0.07 s, and all of it is before saving: the fullest channels need five or six pages of 4 s. An eighth on one machine, with no loss, took one page less, at 21.3 s. We did not find out whether lost offers or larger rosters cost that page.
That eighth had missed the lone alert (12.5 s) and the phone's data (11.9 MB). Both are met here, where agents and phones had cores to spare.

## Do the waits and the 10 s hold with 300,000 phones and five relays silent?

Yes, with 0.7 s to spare. In `machines-city` each of 48 relays has its uplink scaled to its live phones: 180 Mbit/s for 6,250, and 60 for 1,250. So no relay held a full share of 41,667.

| Live phones | A relay's cores | Phones to a core | They switch on over | Wait, p99 | Lone, in one column; in two | Saved to shown, at most |
| --- | --- | --- | --- | --- | --- | --- |
| 300,000 | 2 | 1,875 | 10 s | **No result** | | |
| 60,000 | 2 | 375 | 2 s | 15.5 s | 6.0 s; 9.2 s | 5.5 s |
| 300,000 | 4 | 1,250 | 90 s | 12.5 s | 6.6 s; 10.0 s | 9.3 s |

The last two had all 600,400 notifications right, and none late. They lost one round of 816, and none.

The first never settled: five minutes after the surge, three phones in four were still behind, and the median machine was at 100%. A new phone makes four handshakes, three of them to ask the time, and more once those are slow.
We took that for a fault of the test, since a city's phones are not all new in one moment. So we changed the load and the machines together, and ran it again.
**That guess was only half right.** Restarting all relays brings every phone back at once, and starts [the same storm](bugs/restart-storm.md).
