# The figures of release 0.2.0

These are what the committee, the short records and the new links were measured against. They ran at commit 7b9b38b, with tickets, TCP links
and 13 columns of 402 bytes, and every answer was checked. Wire bytes are TCP payload. A slice is an eighth of the city on 8 relays.

## The citywide alert

600,000 notifications at once from 300 Zipf senders, among 2,000,000 members, on 48 relay processes with 2,000 live phones.

```sh
lantern workload citywide --probes 200 --seed 20270105 --out zipf
lantern replay zipf --out result
```

Three alternating runs each on one 32-core AMD EPYC, on loopback. The [baseline](baseline.md) has `--pace 21`,
for about the same bytes.

| | Baseline | Lantern |
| --- | --- | --- |
| p99 wait, s | 231.2, 231.4, 230.6 | **65.3, 65.2, 65.3** |
| p50 wait, s | 129.3, 129.8, 129.3 | 23.9, 23.6, 23.6 |
| The last arrival, s | 250.0, 250.3, 248.3 | 74.0, 73.9, 74.2 |
| A lone alert during the surge, p99, s | 7.6, 4.1, 4.1 | 2.2, 2.1, 2.1 |
| Wire bytes a second for a phone | 2,828 | 2,731 |
| A relay, with almost no phones | 0.05 core, 47 MiB | 0.10 core, 44 MiB |
| An agent, mean of 300 in one process | 0.02 core, 7 MiB | 0.05 core, 6 MiB |

The replay keeps about 19 cores busy. On a machine that other programs filled, one run had a p99 of 200 s, and 166 s for lone alerts.
Full columns go first, so the members of the smaller 150 organizers wait [45 s on average](order-of-service.md), against 26 s for all.

## On full uplinks

The default pace fills 96% of a gigabit, so a dead relay overfills its neighbours. Relays that are
[told their uplink](../docs/relay.md#the-uplink) then lower the pace. `benches/uplink.sh` shapes each uplink to 24 kbit/s for each of its phones, which is a gigabit's
share. These runs have 48 relays, 48 buckets with the full load in each, and 12,000 live phones. Three alternating runs each.

| | Healthy | Five relays dead from 20 s to 95 s |
| --- | --- | --- |
| p99 wait, s | 66.2, 65.9, 66.1 | 73.5, 73.3, 73.9 |
| p50 wait, s | 24.1, 24.1, 24.1 | 25.0, 24.8, 24.6 |
| A lone alert, p99, s | 2.9, 2.7, 2.9 | 3.7, 4.3, 3.9 |
| Longest from saved to shown, s | 1.3, 1.1, 1.3 | 4.8, 5.3, 7.5 |

Every shard kept its majority. When one does not, the margin on the 10 s is under a second: see the next table.
Relays that are not told leave it to TCP, and fare far worse. On a slice with one of 8 relays dead, p99 was 265 s against 79 s (one run each).
A change of directory on a slice's full uplinks delayed a saved alert by at most 4.7 s and 1.9 s, in two runs.

## With faults

The whole city, one run each unless stated, judged by `lantern check --replay`. In every run all 600,200 notifications were saved and shown once.

On separate machines, the 48 relays shared 22 virtual machines of 2 cores in two sites 60 ms apart, with 24,000 live phones and the
[commands for several machines](../docs/replay.md#across-machines). Links were not limited, and packets were up to 60,000 bytes. *Five down* is a loss of
power from 21 s to 58 s. Three of the five held one shard, which stopped meanwhile, and the high lone p99s are mostly alerts that waited for it.
On one machine the same five were joined by a wiped disk, an old disk, a pause and a partition; it was overloaded except in the second runs.

| Machines | ε, reads | Faults | p50 | p99 | Lone p99 | Longest from saved to shown |
| --- | --- | --- | --- | --- | --- | --- |
| Separate | 0, whole | Ten in turn wiped, paused, cut off or down | 24.5 s | 66.1 s | 3.0 s | 3.0 s |
| Separate | 0, whole | Five down, two runs | 24.5, 24.0 s | 70.0, 69.4 s | 20.3, 3.0 s | 3.1, 3.1 s |
| Separate | 0, whole | Five down, and relays told of a gigabit's share | 25.2 s | 81.1 s | 9.0 s | 9.3 s |
| Separate | 1, whole | Five down | 32.5 s | 77.6 s | 28.5 s | 5.0 s |
| Separate | 0, light | Five down | 29.5 s | 73.4 s | 7.2 s | **38 s** |
| Separate | 1, light | Five down | 35.7 s | 80.3 s | 34.6 s | **54 s** |
| One | 0, whole | Mixed, two runs | 26.3, 23.9 s | 81.0, 68.1 s | 12.8, 29.7 s | 4.8, 4.3 s |
| One | 1, whole | Mixed, two runs | 40.6, 29.2 s | 89.6, 73.7 s | 14.5, 4.2 s | 4.5, 4.8 s |
| One | 0, light | Mixed | 34.8 s | 78.9 s | 11.7 s | **27 s** |
| One | 1, light | Mixed | 36.8 s | 81.6 s | 7.5 s | **33 s** |

The light rows count live phones only. Of their notifications, 0.5 to 1.2% missed the promised 10 s. The
[largest run](separate-machines-0.2.0.md) had a machine for each relay and 102,000 live phones.

## Other loads

Slices, as in `benches/variants.sh` but with `personal` and `trickle` at full size. One run each, with `--seed 5150`, on a
busy 32-core machine, at 2,731 wire bytes a second.

| `lantern workload` | p50 | p99 | Lone p99 |
| --- | --- | --- | --- |
| `silence --probes 200` | | | 2.2 s |
| `citywide --over 120` | 2.0 s | 9.2 s | |
| `citywide --senders one` | 18.3 s | 36.1 s | |
| `citywide --over 30` | 12.1 s | 45.3 s | 2.1 s |
| `citywide --busy-members 6250` (25 organizers each) | 25.6 s | 66.1 s | |
| `citywide --senders equal` | 30.3 s | 70.8 s | 2.3 s |
| `citywide --text-bytes 60-3000` | 26.3 s | 86.1 s | 7.1 s |
| `trickle` (small sends over two minutes) | 45.8 s | 86.3 s | 2.2 s |
| `citywide --texts incompressible` | 30.3 s | 94.1 s | 2.2 s |
| `personal` (a different text for each) | 100.8 s | 213.4 s | 2.2 s |

Personal texts take about 580 KB of a bucket, a third of the baseline's bytes; if they do not compress, 0.58
([method](packing.md)). A lone alert that needs several columns takes a round for each on a one-lane organizer.

An agent that sends one alert to 600,000 peaks at 99 MiB and takes 21 CPU-seconds (`cargo bench -p lantern-agent --bench surge`,
one run). Importing 600,000 rows takes it to 176 MiB, or 225 MiB for a second import. An xlsx takes 289 and 354 MiB
([method](import.md)).

## Sizing

Calculated by `lantern fed show --members 2000000`, for 41,667 phones on a relay. The waits at a pace other than 13 are scaled.

| Pace | Citywide p99 | A phone | A relay's uplink, with packet headers | A relay's disk |
| --- | --- | --- | --- | --- |
| 7 | 121 s | 134 MB a day | 549 Mbit/s | 3.5 GB a day |
| 11 | 77 s | 203 MB a day | 828 Mbit/s | 5.4 GB a day |
| **13, the default** | 65 s | 238 MB a day | 962 Mbit/s | 6.3 GB a day |
| 26 | 33 s | 464 MB a day | 1,877 Mbit/s | 12.3 GB a day |

An agent uploads 0.65 Mbit/s for each lane, and most have one. When a replica dies, the other four take its phones. To keep the
full pace through that, a relay needs up to a quarter more uplink than the table says.

## The four combinations

| ε and reads | A phone's quiet day | A relay's quiet uplink | Lone p99 | Citywide p99, five down | What else is trusted or shown |
| --- | --- | --- | --- | --- | --- |
| **0, whole: the default** | 238 MB | 962 Mbit/s | 2.2 s | 70 s | Nothing |
| 1, whole | 26 MB | 109 Mbit/s | 4.6 s | 78 s | A surge shows |
| 0, light | 40 MB | a sixth | 6.5 s | 73 s | Two replicas must not compare notes |
| 1, light | 20 MB | less again | 6.5 s | 80 s | Both |

Data and uplinks are calculated by `lantern fed show`, and the lone waits are from slices. Replays measured 22 MB a day over 15 silent minutes at ε = 1.
Light reads measured 39.6 MB when calm, 25 to 29 MB over two minutes at ε = 1, and 40 to 45 MB through a surge with faults.
Under a budget the slowest load is a middle-sized one: a steady 200 personal texts a second waits 200 s in the
[model](pace-controller.md).

Light reads fetch one column every 4.7 s, so [a burst misses the 10 s](../docs/promises.md#1-what-is-saved-is-never-lost-and-arrives-within-10-s).
Scaled to 41,667 phones they cost a relay 1.1 to 1.5 cores (`cargo bench -p lantern-serve --bench light_readers`, nine passes). On a slice,
light readers got the citywide alert in 29 s at a pace of 40 with two columns a tick, and personal texts in 108 s at a pace of 26.
Both fit 1 Gbit/s and 2 cores ([method](light-reads.md)).
