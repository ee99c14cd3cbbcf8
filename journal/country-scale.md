# A country: what breaks first

The target is 5,000,000 members, 2,000 organizers and 120 relays at the light pace, with everyone alerted at a p99 of 25 s and a lone alert in 10 s.
Every figure is of one run on a shared AMD EPYC, and every run that ended had right answers. **The whole country has not been run.**

The worst was [the directory's history](directory-history.md), which has its own entry. A layout's id, which hashes every organizer, was also worked out again and again by agents, fronts and phones. It is now kept.

## Links, invites and receipts

These are `ORGANIZERS=N SLICE=32 PHONES=500 benches/targets.sh LANTERN country-everyone` on 8 cores, before streams: 8 relays, 8 buckets and 234,000 notifications.

| Organizers | 300 | 600 | 1,200 | 2,000 |
| --- | --- | --- | --- | --- |
| Channels | 1,046 | 1,254 | 1,781 | 2,531 |
| All agents, cores | 1.1 | 2.0 | 3.7 | |
| A relay, cores; MiB | 0.11; 100 | 0.14; 132 | 0.20; 208 | |
| A receipt, bytes | 542 | 574 | 606 | |
| p99, s; the slowest lone alert | 19.8; 7.9 | 23.3; 9.1 | 30.5; 7.3 | Never drained |

Nothing grows faster than the links. One costs its agent 0.39 ms a second, and its relay about 0.1 ms and 120 kB. So a real agent needs 5% of a core, and a relay 0.3 core for its mesh.
But 240,000 links need about 130 cores, so 32 can play 2,000 agents with only 15 relays.

The last run needed 8.6 cores and had 8. It did not just slow down: links timed out and were made again, which took more time still, and a shard made about three pages in three minutes.
Agents and relays were starved together, as they would not be on their own machines. Whether one starved relay recovers is not known.

One shard with all 2,000 agents does fit, with `RELAYS=6` and `-- --shards 1`:

| The country's buckets; `SLICE` | p99, s | The slowest of 50 lone alerts: one column; two | A phone, MB a day |
| --- | --- | --- | --- |
| 256; 128 | 20.6 | 8.8; 19.0 | 14.2 |
| The same, with the layout's id kept and other changes of that hour | 21.0 | 8.6; 16.4 | 11.8 |
| The same, probably on cores that other work was using | Never drained | | |
| 120; 120, while it was profiled | 32.6 | 18.7; 15.6 | 19.0 |

So the surge's target is met on a slice, and **the lone alert's and the phone's 10.2 MB are not**. All agents offer at one moment, and on 8 cores many are late: 14% in the last row. A late offer costs its channels a page.
A page that is 300 ms overdue also costs each phone a tick, which we take for her extra data. In another run, which was cut short, a leader took ten pages' offers in a row within 70 ms each, and none was late. So the leader is not the limit.

## Disk

A relay keeps 143 GB a day, or 157 if it holds 14 buckets and not 12. Pages are random bytes, so only their number and size can change.

| Idea | A relay's day | Verdict |
| --- | --- | --- |
| Leave absent columns out of the archive | Less by the part of the channels whose agents are off | Built. A replay has none, so it gains nothing there |
| 120 buckets in place of 256 | 88 GB | Open to a founder, with `--buckets` |
| 64 buckets | 68 GB | Its 4,795 channels are too near the limit of 5,140, and 64 shards do not spread evenly |
| 64 members in a channel | About 125 GB | Most organizers have one channel already, and [waits grow](channel-sizes.md) |
| Older pages on four replicas | 95 GB | A subscription needs four that hold the page, so one dead relay would stop every backlog |
| Older pages erasure-coded, four of six | 36 GB | Each of four replicas would fetch 8 GB to answer one phone's day away. A bucket has 19,500 phones |
| Write a page once, not to the log and the archive | The same room, and half the writes | Not built. Twice is 3.3 MB a second, a fifth of the rented disk each day |

The waste is that 2,000 organizers each have a column in 256 buckets, for 11 members on average. Fewer buckets fill those channels, and put each member in a larger crowd.
They are not the default: buckets are permanent, the whole pace would wait a third longer, a sharing grows from 21 to 28 kB, and fuller channels lengthen a surge.

## Subscriptions

A relay's 180,000 shares take [2.3 to 3.9 µs each](sums.md) at this size, against a roofline of about 2.3. That is 0.4 to 0.7 s of one core for each page. Without GFNI it is 2.4 s of the 4, on one thread, so a country should not rent such processors.

The fronts' benchmark, with `--buckets 6 --channels 2539 --phones 12000`, held 45,000 long shares and 135,000 seeds in 1,527 MiB, of which the long shares must take 899.
Its six relays and all their phones overloaded 8 cores: subscribing took 37 s, new pages fell behind, and the run failed.
A third of that load (`--subscriptions 15000 --phones 4000 --uplink-mbit 333`) also failed when given 40 s to subscribe. Given longer, it took 0.26 core and 585 MiB, and a page reached phones at a p99 of 1.1 s.
**Its sums took 10 µs a share, four times the roofline**, which would be 1.9 s a page at the full load. Six relays were summing at once on 8 virtual cores, in a build without LTO. We have not found how much of the gap that explains. If it stays, sums need a second thread.
After a restart a front must receive 950 MB of shares, which takes 7.6 s of a gigabit.

A phone's answers are the same size in any federation. Her sharings are not: about seven a day take 150 kB in a country and 32 in a city, beside 10,200 kB of answers.

## What to rent

[The relay's guide](../docs/relay.md#what-to-rent) has the table, which is now for encrypted reads. For light reads it gave a city's relay 4 cores, 4 GB and 175 Mbit/s, and a country's 8 cores with GFNI and AVX-512, 8 GB and 180 Mbit/s. Its pages and traffic are computed means, which slices of the large federations bear out. Columns of organizers whose computers are off take no room.
Its cores and memory are scaled, with room for failures, from [a city's subscriptions](../docs/relay.md#at-the-light-pace) and from a country's, which took 1.5 GiB beside 0.3 for the agents' links. No whole country has been run.

## Hard limits

| Limit | A country's use |
| --- | --- |
| A page has 1 MiB, or 5,140 channels | 2,542. That is reached at about 4,650 organizers |
| A shard's round has 3 MiB | 1.6 MB. With 48 shards, 2,570 channels would fill it, and shards never split. So a city cannot grow much past a country's channels |
| 65,535 channels and relays; a directory of 16 MiB | Far off |
| A relay keeps 2,500 files back from phones | 2,000 agents and 238 links to relays. Agents' 2,000 connections for the drop count as phones |
| The drops hold 2,000,000 replies a week | Enrolling 7,500,000 takes a month. Every agent then fetches 3.6 GB in all, and a relay sends 16 GB a week |

The drop's figures are computed. An idle agent asks 2.7 times a second, and a relay is asked 44 times. `replay --drops` plays that, and has not been run at this size.

## Questions for separate machines

1. Do the waits and the 10 s hold with 48 relays, 300,000 live phones and five relays silent? That is `machines-city`.
2. Do 2,000 agents and 120 relays keep every round, and are offers still late when agents have cores to spare? That is `machines-country`.

[Both have been answered](separate-machines.md). Before that, the first was tried on 12 network namespaces with no delay: 8 shaped relays, one of them silent, 300 agents and 16,000 phones. The p99 was 11.0 s, and no round was lost.
New phones made five handshakes each, and needed 42 s to connect where they had been given 30. Probably for that reason, the longest from saved to shown was 9.9 s.
