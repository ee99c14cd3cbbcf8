# Sharing the scans of a backlog

## The problem

A night is 7,200 pages. For one phone, each of four replicas reads 0.8 GB and hashes it, which takes about 2 s of a core. One more phone at the same page
costs under 3 µs against 250. So the cost of a morning depends on whether phones meet at a page.

## The options

| Design | Outcome |
| --- | --- |
| Keep tables in memory | Done for the newest 40 pages, which covers dozing and a minute away: 140 MB. A night of 32 buckets would be 25 GB |
| One circular scan, which phones join anywhere | Not built. It shares perfectly, but a phone needs her newest pages first |
| Readings wait at a page, and one job answers all who are there. A front starts together all fetches of one range. Fronts take turns | Built first |
| The same, but two scans in three go to the bucket's newest range | Chosen |

We expected the first to be enough. But fair turns move all fronts at one speed, so groups that began moments apart never met, and a partner did about eight nights' work.
Favouring the newest range lets later phones catch up, and from then on they stay together. One scan in three still goes in order, so a stranger who keeps asking for newer pages cannot stop an old scan.

## The figures

`cargo bench -p lantern-fronts --bench city -- --subscriptions 600 --phones 600 --pages 1`, with the two versions run alternately, on a busy AMD EPYC.
Each phone has 10 Mbit/s, at which a night takes 2.7 s. The second version also has the scans' thread at a higher priority, and the turns below.

| The slowest phone's night | Fair turns | Newest first |
| --- | --- | --- |
| One phone | 3.2, 3.2, 3.2 s | 3.2, 3.2, 3.2 s |
| 120 phones of one bucket, at six fronts, starting over 2 s | 16.5, 14.6, 14.8 s | 7.0, 7.5, 6.6 s |
| The same beside a city's 45,000 subscriptions at each front, once | 22.7 s | 6.8 s |

Pages came from memory. A cold disk must give 80 MB/s for a night in 10 s. Phones of different buckets share nothing, and one thread scans, so a night in each of 32 buckets would take about a minute.

## Turns by use

Turns were first counted in jobs. A lying front could then put 100,000 readings in each of its jobs, and an honest fetch needs 128 turns. They are now counted in answers,
and no job takes along a front that is 65,536 answers ahead.
