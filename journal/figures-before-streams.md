# Figures from before streams

These stood in docs/performance.md until the committee, reads by digest and the packer were removed. Most are of releases 0.4.0 and 0.5.0.

## The whole pace

Organizers [take turns](../docs/round.md), so a surge also waits for the lanes of those who have finished. The first row is the whole city on 32 cores of an AMD EPYC, by `benches/targets.sh LANTERN lists`.
Unless they say otherwise, the others are of release 0.5.0, whose alerts were 7 bytes shorter. They are slices, each an eighth of the city on 8 relays with the full load in each bucket, by `SLICE=8 benches/targets.sh LANTERN ROW` on 10 cores.
The lists are medians of three runs with their ranges, with six replicas. The groups are the worse of two runs with five replicas, on a crowded machine.

| Load, and its row | p50, s | p99, s | The slowest, s | Lone p50, s | Lone p99, s |
| --- | --- | --- | --- | --- | --- |
| Lists, `lists` | 35 | 101 (101 to 102) | 158 | 23 | 51 (50 to 51) |
| An eighth of the city with a committee | 18 | 47 (47 to 47) | 55 | 1.0 | 2.0 (2.0 to 2.0) |
| One sender's list, `one-cold` | 59 | 106 (106 to 106) | 108 | 22 | 52 (52 to 54) |
| Lists with rosters that overlap, `city-lists`: one slice of this release, live phones | | 134 | | | |
| Standing groups, `groups` | 8 | 64 | 138 | 25 | 68 |

The keys of `groups` were out in under ten minutes. A lone alert waits as long on a quiet day, and a lost round or a change of leader delays its turn by the rounds that are lost or repeated. The wait shrinks with the number of lanes, and is one round where all fit in a page. `lantern fed show` gives a federation's own.

**All waits below are with a committee and five replicas**, and a sixth adds about 5%: add `--selection committee` to a replay, or `-- --selection committee` to `benches/targets.sh`. Whole reads cost the same on a rota. Light reads below are those by digest, which need a committee.

## On full uplinks

Each of 48 relays had a virtual machine of its own, and so did each sixtieth of the phones. They were in three sites with CUBIC, and between sites round trips of 40 to 80 ms and 1% loss each way.
A relay's uplink was shaped to 24 kbit/s for each of its phones, which is a gigabit's share, and 30 Mbit/s for the mesh. `benches/machine.sh` is each machine's part.
**Packets were 9,000 bytes**, because the machines' network could not carry this load in smaller ones, so a page met a quarter of the usual loss.

| Live phones; a relay's uplink | Load and fault | p50 | p99 | Lone p99 | Longest from saved to shown, for a phone that stayed online |
| --- | --- | --- | --- | --- | --- |
| 601,000; 331 Mbit/s | Standing groups | 9.1 s | **24.1 s** | | |
| | The same, and five relays silent | | 25.2 s | 4.1 s | 6.0 s |
| 590,984; 331 Mbit/s | Lists | 18.9 s | 48.8 s | 3.3 s | 1.0 s |
| | The same, and five relays silent | | 52.6 s | 4.4 s | 4.4 s |
| | The same, a third of the phones returning, and one relay silent | | 52.1 s | | 4.8 s |
| 240,000; 150 Mbit/s | Lists | 18.5 s | **45.7 s** | 2.9 s | 1.0 s |
| | The same, and five relays silent | 18.0 s | 47.1 s | 4.1 s | 4.0 s |
| | The same, a third of the phones returning, and one relay silent | 14.8 s | 46.9 s | 6.7 s | 4.7 s |

The two larger runs are of a build in which [a late receipt cost a shard several pages](lost-rounds.md). With 240,000 live phones, the other recipients were verified from the same pages.
For the phones that returned in that run, **170 of the 36,125 alerts that were saved after their return took over 10 s**, and the slowest 23 s.
A relay took 0.37 core and 368 MiB with 5,000 phones, and 0.6 core and 427 MiB with 12,500. The 300 agents together took 6.6 cores.

Smaller runs of lists on the same network, with 1,500-byte packets:

| Relays; live phones | Setting or fault | p99 | Over 10 s from saved to shown |
| --- | --- | --- | --- |
| 12; 48,000 | None; then uneven uplinks | 45.5 s; 45.7 s | None |
| 12; 48,000 | All relays restart | 73.3 s | None in this run, though it is [not promised](../docs/promises.md) |
| 12; 48,000 | Four relays dark for 60 s | 106.7 s | None; 8 notifications were not yet saved at the end |
| 48; 192,000 | `--epsilon 1`, and five relays silent | 63.2 s | None |

[The journal](full-city.md) has every run, the failed ones too.

## On one machine

48 relay processes, 300 agents and 2,000 live phones on one 32-core machine, in three runs that alternate with release 0.3.0:

```sh
lantern workload citywide --probes 300 --seed 20270108 --out zipf
lantern replay zipf --out result --cold --selection committee
```

| Lists, at 2,330 wire bytes a second | Release 0.3.0 | Release 0.4.0 |
| --- | --- | --- |
| p99 wait, s | 51.0, 50.9, 50.9 | **44.9, 44.5, 44.9** |
| p50 wait, s | 25.0, 25.0, 24.6 | 17.6, 17.2, 17.5 |
| The smaller 150 organizers, p99, s | 53.6, 53.6, 53.5 | 47.9, 47.8, 47.9 |
| A lone alert, p99, s | 2.1, 2.1, 2.1 | 2.1, 2.1, 2.1 |

The same with `--lossy` and seed 20270116. The host took back 2 to 18% of the processor time in all but 0.3.0's last run, and the most in its first:

| Lists, on the lossy network | Release 0.3.0 | Release 0.4.0 |
| --- | --- | --- |
| p99 wait, s | 55.2, 52.6, 51.6 | **45.3, 46.5, 45.0** |
| A lone alert, p99, s | 3.0, 3.4, 2.7 | 2.7, 4.2, 3.0 |
| Rounds that left no page | 47%, 0, 0 | 0, 0, 0 |
| A relay, with almost no phones | 0.18 to 0.20 core, 80 to 99 MiB, 15 to 20 Mbit/s to the mesh | 0.21 to 0.24 core, 132 to 142 MiB, 24.5 Mbit/s |
| All 300 agents, cores | 4.9, 6.7, 6.5 | 7.1, 6.1, 7.0 |

An agent on a machine that other programs fill misses rounds, and its alerts wait.

A **slice** is an eighth of the city on 8 relays, with the full load in each bucket: `SLICE=8 benches/targets.sh LANTERN ROW`. These ran on 8 cores:

| Load, and its row | p99 | p99 until her own record is saved |
| --- | --- | --- |
| Standing groups, `groups` | 23.3 s | 51.6 s |
| One sender to her whole roster, `one` | 2.4 s | 76.0 s |
| The same as a list, `one-cold` | 76.1 s | |
| A name, a flat and a code merged for each, `merged` | 93.9 s | |

One sender is slow because [no organizer has more than three tenths of a page](../docs/round.md).
Standing groups in languages other than English, Spanish, Chinese, Russian, Arabic and Hindi compress less well: [a model](bundles.md) puts other texts at 23 to 34 s for groups, and 47 to 55 s for lists.
[Mixed audiences and translations](mixed-audiences.md) and [the other rows](figures-of-0.3.0.md) were last measured with record format 2.

A new roster of 600,000 that is split into groups needs 288 s of pages for its keys, and three times that at `--fit-mbit 400`. Each key also waits a secret time, so by
calculation 99% are out after 20 minutes. Until then those members are served as a list.

## Choosing a pace and a way to read

The administrator chooses the first column, and each member the second. Data, uplink and disk are from `lantern fed show`, for six replicas and 41,667 phones on a relay.
With five, replays measured [within 3% of its figures](light-tick.md#measured). Waits are from slices with five replicas, as is the graph. Their pages hold one more column: 22 in place of 21, or 8 in place of 7 at `--fit-mbit 400`.

| The federation | Reads | A phone's day | Radio wake-ups a day | A relay's uplink; disk a day | Citywide p99: groups; lists | A lone alert, p99 | Also trusted or shown |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The default pace, `--fit-mbit 1000` | Whole | 194 MB | It never sleeps | 792 Mbit/s; 6.8 GB | 23 s; 45 s | 2.1 s | Nothing more |
| | Light | 38.6 MB | It never sleeps | A fifth; the same | 25 s; 47 s | 4.5 s | Two replicas must not compare notes |
| `--fit-mbit 400` | Whole | 71 MB | It never sleeps | 294 Mbit/s; 2.5 GB | 65 s; 123 s | 2.7 s | Nothing more |
| | Light, dozing | 10.8 MB | 1,430 | A sixth; the same | 207 s; 185 s | 179 s; 60 s | As for light reads |
| `--epsilon 1`, on a quiet day | Whole | 18 MB | It never sleeps | 75 Mbit/s; 0.7 GB | Not measured; 45 to 60 s in five runs | 6.2 s | A surge shows, and takes the default's uplink |

With two of 8 relays silent for 35 s, no light reader with one alert waited over 10 s after the save: none of 1,969 for standing groups, and none of 5,657 in three runs for lists. Beside another replay, 6 of 1,883 did for lists, by up to 1.5 s.
Of the alerts to members who had several, 1 of 99 was late for groups and 27 of 891 for lists, and some are late without any fault. Light reads used 44 to 46 MB a day during those runs.
A dozing phone's p99 is set by the few members who are on 25 rosters, and waits up to 447 s. For those with one alert it is 109 s for groups and 174 s for lists.
A day of whole pages writes 9.8 MB to a phone's disk, and of light reads 1.0 MB (`coming_back --hours 24`).
Under a budget the slowest load is a [middle-sized one](../docs/budget.md). The uplink's spare sixth is for the phones of relays that fail.

[The organizer's guide](../docs/organizer.md) has what an agent needs of her connection, and [links.md](../docs/links.md) how it does on a thin one.

### Coming back

With a round trip of 60 ms, by `cargo bench -p lantern-serve --bench coming_back -- --link-mbit 10`:

| Away, on 10 Mbit/s | Whole reads: the newest alert; all; data | Light reads: the newest alert; all; data |
| --- | --- | --- |
| An hour | 0.2 s; 11 s; 9.3 MB | 1.6 s; 4.9 s; 1.3 MB |
| 8 hours | 0.2 s; 80 s; 74 MB | 1.6 s; 24 s; 9.6 MB |
| A week | Scaled: 28 minutes and 1,560 MB | 1.6 s; 456 s; 198 MB |
