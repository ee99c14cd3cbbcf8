# Rounds of 660 kB

**Problem.** A city's shard makes 660 kB every 4 s at the light pace, where it made 27 kB every 2 s. A relay holds six, in 2 GiB and on one core. Most bounds counted entries or pages.
They were found by reading the code, and the figures are computed from its constants. Tests hold the log's memory, its rewrites, the scrub and the single read.

| Bound | Would have been | Is |
| --- | --- | --- |
| The logs in memory | 64 entries each: 250 MB | Under 4 MiB each |
| Writes of each page | 3, since a rewrite copied 32 entries | About 2.1. Memory is compacted at every entry, and the file at every 32nd |
| The scrub after a start | 105 MB a second for each shard | 5 MB. A day's pages take 45 minutes, and later passes six hours |
| Reading one bucket's page | All six buckets | That page and 4 kB |
| Rounds that a liar can leave uncertified | 160: 105 MB | 40 |
| Waits for a fetched round | 400 or 500 ms, and then copies from other peers | Longer by its time at 8 Mbit/s |
| Following 42 other shards | 4.4 GB, and 57 Mbit/s | Only the pages' numbers, by which a relay still refuses a careless repair |

One write for each page would need the log to point into the archive. That saves 1 MB a second, and ties the two files' recovery together, so it was not built.

**A lost page.** Waiting for the next would cost a whole period, which is 12 s at some paces. So the leader tries again in the next round, and replicas take one page for each period, which bounds a phone's data whatever a leader does.

**Closing.** Offers closed early only once nine in ten had come, so one silent agent among four delayed every page by 1.5 s. At the light pace they close 500 ms after half have come.
The whole pace still waits, since being left out there costs a turn and not a page. In the simulation, with such an agent, a lone alert is saved within 5 s.

**A trap.** Replicas timed an idle leader by the newest directory. During notice of a change from pages every 12 s, they would have passed over every leader after 9 s. They now go by the pace in force.
