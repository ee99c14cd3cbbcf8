# The figures of 0.8.0

These runs are of b9efffaa, and were made by a model that wrote none of it. The release has a few later commits, which were not timed.

Each of the three sections had a fresh machine with 32 virtual cores of an AMD EPYC and 128 GiB, which ran nothing else. The first two had no AVX-512, and the third was not asked. A process could open 20,000 files, and the network had no delay.
The programs came from `cargo build --release --locked`. In both comparisons the versions took turns, the older first, with no warm-up. Every run is given, in its order.
The replay checks each notification's member and text, and that it was shown once. The machine's host had other tenants, so the tables say for how many core-seconds it kept the machine waiting.

## Against 0.7.0

    benches/targets.sh target/release/lantern city-lists

Each version played its own default: the whole pace for 0.7.0, and the light pace with encrypted reads for 0.8.0. Their rosters and sends had the same hash. There were 2,000,000 members, 48 relays and 4,000 live phones.
In all six runs all 600,400 notifications were saved and right, none was late, and no round was lost.

| | 0.7.0 (8b38ab0e) | 0.8.0 |
| --- | --- | --- |
| p99 of all, s | 76.7, 76.7, 76.7 | **9.7, 9.2, 9.1** |
| p99 of live phones, without the lone alerts, s | 86.4, 86.6, 85.7 | 9.8, 9.4, 9.3 |
| Median of all, s | 45.5, 44.7, 44.9 | 6.6, 6.4, 6.5 |
| The last notification, s | 171.5, 173.5, 169.5 | 16.7, 16.6, 16.7 |
| A lone alert of one column, p99 of 314, s | 44.7, 45.5, 45.7 | 4.0, 4.0, 4.0 |
| The same of two, p99 of 86 | 94.2, 96.1, 92.2 | 8.2, 8.1, 8.1 |
| From saved to shown, at most, s | 0.12, 0.13, 0.11 | 0.18, 0.14, 0.13 |
| The day of a phone with one or two organizers, MB | 194.4, 194.3, 194.3 | 54.6, 55.7, 54.4 |
| The mean day of all live phones, MB | 194.4, 194.3, 194.3 | 57.9, 58.7, 57.9 |
| A relay's cores | 0.125, 0.124, 0.126 | 0.154, 0.137, 0.145 |
| A relay's memory, MiB | 214, 213, 213 | 491, 485, 501 |
| A relay's day of pages, GB | 6.2, 6.2, 6.2 | 76.8, 76.8, 76.8 |
| The host's waiting, core-seconds | 7, 5, 13 | 6, 7, 5 |

The wait is an eighth of what it was, on under a third of the phone's data. A relay pays with twelve times the disk and over twice the memory. Its cores and memory are for about 83 live phones, and not for a full share.
The target of 10 s for live phones is met, by only 0.2 s in the worst run. [An earlier build](the-new-default.md#each-versions-default) took 9.1 to 9.3 s on another machine.

## Against the first working version

Both versions played the same files, which 2589a9d wrote. Its rosters overlap only for a few busy members, and there were 2,000 live phones.

    OLD workload citywide --probes 100 --out zipf
    OLD replay zipf --out result
    NEW replay zipf --out result --cold

Each took its default pace. For 2589a9d that is 46 columns, which is [twice what a relay's gigabit can give each phone](baseline.md). At the pace that fits, it [once took 230.9 s](targets-0.6.0.md).
In all six runs all 600,100 notifications were saved and right, and no round was lost. None of 0.8.0's was late, which the older version does not count.

| | 2589a9d | 0.8.0 |
| --- | --- | --- |
| p99 of all, s | 95.7, 95.6, 95.8 | **11.7, 11.5, 11.5** |
| p99 of live phones, with the lone alerts, s | 95.9, 95.7, 95.4 | 12.1, 11.8, 11.3 |
| Median of all, s | 47.8, 47.7, 47.8 | 6.8, 6.7, 6.6 |
| The last notification, s | 107.3, 106.3, 109.4 | 13.7, 13.5, 13.2 |
| A lone alert, p99 of 100, s | 4.25, 4.12, 4.15 | 4.03, 4.00, 4.02 |
| From saved to shown, at most, s | 0.06, 0.03, 0.03 | 0.17, 0.10, 0.10 |
| The mean day of all live phones, MB | 521, 521, 521 | 56.6, 56.2, 55.5 |
| A relay's cores | 0.056, 0.051, 0.052 | 0.141, 0.127, 0.133 |
| A relay's memory, MiB | 64, 64, 64 | 491, 488, 489 |
| A relay's day of pages, GB | Not reported | 63.1, 63.1, 63.1 |
| An agent's memory, MiB | 6.8, 6.8, 6.7 | 17.0, 16.9, 17.0 |
| The host's waiting, core-seconds | 10, 1, 2 | 2, 2, 15 |

The wait is again an eighth, on a ninth of the data. A lone alert is hardly quicker than it was at first.

**This load takes 2 s longer than `city-lists`, and is over 10 s.** Its smaller rosters give a page 447 columns where that row has 545, for as many notifications. That is the likely cause, but it was not traced.

## Passing an alert on, and a country

    benches/targets.sh target/release/lantern ROW
    SLICE=32 PHONES=400 benches/targets.sh target/release/lantern country-everyone

These are single runs. Each `passed-on` row is the whole city, with 3,000,000 notifications, and the country's slice has 234,425. In each run that ended, all were saved and right, and none was late.

| Row | Median of all, s | p99 of all; of live phones, s | The last, s | Saved to shown, at most, s | A phone's day, MB | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `passed-on` | 5.2 | 14.3; 14.5 | 14.6 | 0.1 | 54.7 | **10 s is missed** |
| `passed-on-280` | 5.4 | 14.1; 15.4 | 15.4 | Under 0.1 | 55.4 | 18 s is met |
| `passed-on-silent` | 11.4 | 25.0; 25.1 | 27.3 | 8.8 | 67.2 | None |
| `passed-on-killed` | 5.2 | 14.5; 13.7 | 16.3 | 0.1 | 55.3 | None |
| `passed-on-languages` | | **No figure** | | | | None |
| `country-everyone`, a slice | 12.7 | 20.2; 21.1 | 21.7 | 0.1 | 61.1 | 26 s is met |

This host was busy. It kept the machine waiting for 564 core-seconds in the first two rows together, for 472 in the next two, and for 8 in the last two. The miss of `passed-on` was not traced, and [an earlier run](the-new-default.md#other-loads) took 16.1 s.
With five relays silent, 3 of 671 rounds left no page. No other run lost one.

Our own time limit stopped `passed-on-languages` after 349 s, while it verified the members who were not live. It has no verdict. `peak-silent` was not run, for lack of time.

In the country's slice a lone alert took 5.4 s for one column, and 8.1 s for two. A relay used 0.29 cores and 635 MiB for 50 live phones, and stored 67 GB a day. [Slices have flattered before](the-new-default.md#other-loads).

## Seen, and not traced

- **Some offers had 10 bytes,** where the city's least is otherwise 1,032. That was so in the third run of `city-lists`, and in `passed-on`, `passed-on-silent` and `passed-on-killed`. An agent that is rationed for lateness may send an empty offer, which would explain it. We did not count them, or test that they are independent of what was sent. Each run had only one size of page.
- **A relay's uplink, scaled to a full share, was 941 to 1,214 Mbit/s in the `passed-on` rows,** against 251 to 253 in `city-lists`. As measured it was 9.1 to 11.7 Mbit/s, against 7.7. The scaling charges the live phones with all that is not the mesh's, so it may multiply what the 300 following agents read.
