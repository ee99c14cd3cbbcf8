# The figures of release 0.3.0

The performance page as that release had it. Its loads that were not played again with record format 3 have their last figures here.

Every phone reads its whole bucket, so a surge's wait is its bytes divided by the rate that a relay can give each phone.
The figures are for 2,000,000 members, 300 organizers and 48 relays. Waits run from the send to the verified alert, and every replay
checks every answer. Wire bytes are TCP payload, TLS included. Texts are 280 bytes of model-written sentences in six languages, unless stated.
A **slice** is an eighth of the city on 8 relays, with the full load in each bucket.

`benches/targets.sh LANTERN ROW` plays a row, and `SLICE=8` makes it a slice. Rows are named in `code`.

## The citywide alert

600,000 notifications at once from Zipf senders, on 48 relay processes with 2,000 live phones, on one 32-core AMD EPYC and loopback.
An alert to a **standing group** is shown from one record in each bucket, since its members hold an [audience key](../docs/notifications.md#audience-keys).
A **list** made on the spot needs a record for each member.

For lists, three alternating runs each, beside release 0.2.0 at equal bytes (`--pace 11`):

```sh
lantern workload citywide --probes 200 --seed 20270106 --out zipf
lantern replay zipf --out result --cold
```

| | Release 0.2.0 | Lantern |
| --- | --- | --- |
| p99 wait, s | 77.3, 77.3, 77.2 | **51.2, 51.1, 51.1** |
| p50 wait, s | 27.8, 27.6, 27.5 | 25.1, 25.1, 25.1 |
| The last arrival, s | 88.3, 86.2, 86.3 | 58.0, 58.0, 58.0 |
| The smaller 150 organizers, p50 and p99, s | | 37.8 and 53.8 |
| A lone alert during the surge, p99, s | 2.1, 2.1, 2.1 | 2.0, 2.0, 2.1 |
| Wire bytes a second for a phone | 2,329 | 2,326 |
| A relay, with almost no phones | 0.09 core, 46 MiB | 0.14 core, 65 MiB, 18 Mbit/s to the mesh |
| All 300 agents | 13.9 cores | 5.7 cores |

At its own default, with a sixth more bytes, [0.2.0 took 65 s](figures-of-0.2.0.md), and the [baseline](baseline.md) 231 s.

Other loads at the same bytes, one run each:

| Load | p50 | p99 | p99 until her own record is saved | The smaller 150 organizers, p99 | A lone alert meanwhile, p99 of 600 |
| --- | --- | --- | --- | --- | --- |
| Standing groups, `groups` | 9.2 s | **25.4 s** | 53.4 s | 27.7 s | 2.1 s |
| One sender to her whole roster, `one` | 1.3 s | 2.5 s | 33.8 s | | 2.0 s |
| The same as a list, `one-cold` | 18.9 s | 35.7 s | 35.7 s | | 2.0 s |
| A name, a flat and a code merged for each, `merged` | 51.9 s | 104.7 s | 104.7 s | 108.1 s | 2.1 s |

A lone alert that is sent in the surge's first 2.4 s can take up to 5.3 s. So two more runs of `groups`, with only 100 of them, had a lone p99 of 2.3 and 3.2 s, and 25.4 and 25.3 s for all.
With standing groups the agents take up to 6.5 cores. On a machine that other programs fill, an agent misses rounds and its alerts wait.

Slices, one run each:

| Load | p99 | Lone p99 of 100 |
| --- | --- | --- |
| Standing groups, spread over two minutes, `spread` | 2.2 s | 2.0 s |
| Standing groups, just after the agents restart, `restarted` | 25.6 s | 2.0 s |
| With a third of the phones back from a night away, `away` | 25.6 s | 2.3 s |
| With a second wave a minute later, `second-wave` | 25.6 s | 2.0 s |
| Just after 0.1% and 1% of members joined, left or changed phones, `churn-0.1` and `churn-1` | 26.1, 30.6 s | 2.0 s |
| Standing groups, texts that do not compress, `incompressible` | 52.6 s | 2.1 s |
| Standing groups, texts of 60 to 3,000 bytes, `long-texts` | 53.1 s | 2.1 s |
| Lists from 600 organizers, `600-organizers` | 65.4 s | 2.1 s |
| Lists on a [rota](../docs/round.md), with no committee, `rota` | 135.3 s | 65.4 s |
| Small sends over two minutes, `trickle` | 68.8 s; 114.8 s in 0.2.0 at equal bytes | 2.1 s |
| A different text for each member, `personal` | 228.1 s; 251.8 s in 0.2.0 | 2.1 s |

A new roster of 600,000 needs 114 s of pages for its keys, or 260 s if it is also split into groups, and three times that at `--fit-mbit 400`. Each key also waits a secret time, so by
calculation 99% are out after 20 minutes. Until then those members are served as a list. [The journal](short-records.md) accounts for a surge's bytes.

## On a lossy network, with relays failing

Each of 48 relays had a virtual machine of its own, in three sites with round trips of 40 to 80 ms, 1% loss each way on every path, CUBIC and 1,500-byte packets.
The 300 agents ran on three more, by the [commands for several machines](../docs/replay.md#across-machines). 100,000 live phones are a twentieth of the city, so **uplinks were not full**. One run each.

| Load | Live phones | p50 | p99 | Lone p99 | Longest from saved to shown | Rounds lost |
| --- | --- | --- | --- | --- | --- | --- |
| Standing groups | 100,000 | 10.1 s | 26.1 s | 2.7 s | 0.7 s | 0 of 1,920 |
| Lists, and five relays without power from 20 s to 57 s | 100,000 | 26.9 s | 55.0 s | 2.8 s | 7.8 s | 18 of 2,160 |
| Lists | 2,000 | | 51.2 s | 2.7 s | | 0 of 2,159 |
| The same machines with no delay or loss | 2,000 | | 50.8 s | 2.2 s | | 0 of 1,679 |
| Lone alerts only, and one relay on 10 Mbit/s | 500 | | | At most 2.9 s | | 4 of 1,680 |

`lantern check --replay` held the first two to promises 1 to 5. On these machines the agents took 6.3 to 7.1 cores, and a relay 0.15 to 0.22 with its serving.

On one machine, `lossy` took 51.7 s and lost 1 round of 1,583, and a lone alert's p99 was 2.7 s there and in `lossy-silence`.

`benches/uplink.sh` fills the uplinks: it shapes each to 24 kbit/s for each of its phones, which is a gigabit's share, plus `MESH_KBIT=1400`. With 48 relays, 48 buckets,
30 organizers, 4,800 live phones and five relays dead for 45 s, the longest wait from saved to shown was 2.3 and 2.7 s in two runs, and a lone alert's p99 3.5 and 2.8 s.
Relays [lowered the pace](../docs/relay.md#the-uplink) for a third of the pages. [The journal](uplink-pacing.md) has a run that took 6.4 s.

## Choosing a pace and a way to read

The administrator chooses the first column, and each member the second. Data, uplink and disk are from `lantern fed show`, for 41,667 phones on a relay.
Replays measure [within 2% of them](fitting-the-pace.md), except that a dozing phone used 5 to 16% less, and a quiet one under a budget 6% less over 12 minutes. Waits are from slices, one run each, except in the first row.

| The federation | Reads | A phone's day | A relay's uplink; disk a day | Citywide p99: groups; lists | A lone alert, p99 | Also trusted or shown |
| --- | --- | --- | --- | --- | --- | --- |
| **The default**, `--fit-mbit 1000` | Whole | 201 MB | 819 Mbit/s; 5.8 GB | 25 s; 51 s | 2.1 s | Nothing |
| | Light | 38 MB | A fifth; the same | 28 s; 54 s | 5.0 s | Two replicas must not compare notes |
| `--fit-mbit 400` | Whole | 75 MB | 312 Mbit/s; 2.2 GB | 73 s; 145 s | 2.0 s | Nothing |
| | Light, dozing | 11 MB | A seventh; the same | Not measured; 185 s | 60 s | As for light reads |
| `--epsilon 1`, on a quiet day | Whole | 19 MB | 78 Mbit/s; 0.6 GB | Not measured; 57 s | 6.0 s | A surge shows, and takes the default's uplink |


Light reads used 43 MB a day through a surge with two of 8 relays killed. None of 1,969 members with one alert waited over 10 s after it was saved, and
four notifications for members with six or more did. A dozing phone wakes its radio about 1,420 times a day, and the other ways never let it sleep.
A day of whole pages writes 8.6 MB to a phone's disk. Under a budget the slowest load is a [middle-sized one](../docs/budget.md#limits).

An agent uploads 1 Mbit/s with two lanes, as most have, and 7.4 Mbit/s with 16. On a thinner link it uses fewer lanes, but **on 1 Mbit/s it does not work**: 5 of 41 alerts were saved in 70 s.
On 2 Mbit/s all were, with the longer records of 0.2.0. When a replica dies, the other four take
its phones, which is what the uplink's spare sixth is for.

### Coming back

Over 10 Mbit/s with a round trip of 60 ms, by `cargo bench -p lantern-serve --bench coming_back -- --link-mbit 10`, one run each:

| Away | Whole reads: the newest alert; all; data | Light reads: the newest alert; all; data |
| --- | --- | --- |
| An hour | 0.3 s; 11 s; 8.5 MB | 1.6 s; 5.2 s; 1.2 MB |
| 8 hours | 0.3 s; 79 s; 68 MB | 1.6 s; 22 s; 8.9 MB |
| A week | Scaled: 28 minutes and 1,430 MB | 1.6 s; 417 s; 182 MB |

While 300 light readers came back from 8 hours away, 600 that stayed had every alert within 6.2 s. That has [not been shown on full uplinks](light-fetches.md).

## A relay's work

| Measure | Result | Method |
| --- | --- | --- |
| The committee alone, for 150, 300 and 600 organizers | 0.015, 0.037 and 0.078 core; 6, 12 and 24 Mbit/s | `cargo bench -p lantern-committee`, one run |
| 41,667 light readers | 1.9 to 2.0 cores | `cargo bench -p lantern-serve --bench light_readers`, six passes, scaled |
| Streamed pages a CPU-second, against nginx | 2.4 times: 47,900 and 60,200, against 20,300 and 24,800 | `cargo bench -p lantern-serve --bench against_nginx`; two runs, 10,000 TLS connections, 6,000-byte pages |
| Polled pages, against nginx | 1.0 and 0.8 times | The same |
| Sending 960 Mbit/s | 0.15 core, 530 MiB | Two relays on separate machines, each with 16,500 live phones and larger pages; one run |
| Serving 2,500 to 17,000 phones | 0.02 to 0.15 core, and 8 to 10 KiB each | `benches/full-share.sh` |
| The page rate of 41,667 and 83,334 phones | 0.35 and 0.72 core | The same, sent to 17,000 connections |
| Behind stock nginx with its cache on | The relay sends 1.3% of the bytes | `benches/cache.sh`, 100 phones |

The last six rows were measured on releases 0.1.0 and 0.2.0. No relay has been run with 41,667 connections, because the test machines allow 20,000 open files.
Extrapolated, they take half a core and between 0.4 and 1.3 GiB: the lower figure scales the serving benchmark, and the higher the run with larger pages.
[import.md](../docs/import.md) has an import's time and memory, and [journal/scale.md](scale.md) works out 20 million members.
