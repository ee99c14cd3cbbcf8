# Release 0.6.0 against its targets

[The last check](checking-0.6.0.md) has each promise with its evidence, and [performance](../docs/performance.md) the methods. Waits are the p99 of all notifications, in seconds.
Unless marked, figures are of eb7bce3a, on 32 cores that ran nothing else. The release differs from it in one thing: [a wait for full replicas](bugs/restart-storm.md) was taken out again.
A dagger (†) marks one run on an earlier build.

## The main job against earlier versions

The whole city's `lists` at the default pace, three runs of each in turn. Every answer was right, and a phone read 194 MB a day in both.

| Version | p99 | For live phones | Median | A lone alert |
| --- | --- | --- | --- | --- |
| 0.5.0 | 102.2, 101.1, 99.0 | 104.2, 103.2, 106.9 | 35.0, 34.3, 34.5 | 49.9, 50.7, 50.9 |
| 0.6.0 | 71.8, 72.2, 71.2 | 77.7, 76.9, 77.7 | **47.0, 46.8, 47.0** | 38.0, 39.5, 38.0 |

The median is a third worse, and an agent's memory rose from 11 MiB to 20.

The first working version, 2589a9d, was run once on its own workload, with `--pace 21`. It took 230.9 s where this one took 72.0 s on the same files. Its lone alert was faster: 4.1 s against 38.0 s.

## Targets

| At the whole pace | Target | Measured | |
| --- | --- | --- | --- |
| Lists | 58 | 72 | **Missed**: [nearly all organizers need two turns](shares.md#why-lists-misses-58-s) |
| A lone alert; also through a rolling restart | 48 | 38; 41 on a slice † | Met |
| Standing groups | 48 | | **Not measured.** Handing out its audience keys outlasted each run. A model gives 37 |
| One sender's list | 105 | 92 on a slice † | Met |
| Lists with rosters that overlap | 80 | 77 on a slice † | Met only there. The whole city timed out after 458 s, while the host took back 46% of the cores |
| One sender's list there | 120 | 106 on a slice † | Met |

| At the light pace | Target | Measured | |
| --- | --- | --- | --- |
| Standing groups | 6 | 4.1 on a slice | Met |
| Lists | 12 | 9.2, 8.7, 8.7 | Met |
| One sender's list; merged for each | 22; 25 | 19.7; 21.0 | Met |
| Eight languages | 40 | 27.8 on a slice | Met |
| Everyone | 25, and 18 with streams | 19.5 | **18 is missed**: [the fullest channels](light-pace-targets.md) |
| A lone alert of one column; of two | 6; 10 | 4.2; 8.2 | Met |
| A phone's day | 10.5 MB | 10.2, and 11.0 with standing groups | Met but for that row |
| A relay's uplink | 180 Mbit/s | 193 scaled from 4,000 phones, and 177 under a full share's load † | [Met only by the second method](light-pace-targets.md#what-is-still-missed) |
| An agent of 6,000, up; down | 0.3 Mbit/s | 0.11; 0.05 | Met |
| Pages every 12 s | 50 s, 3.5 MB, 60 Mbit/s | 24.3 s, 3.4 MB, 68 Mbit/s scaled | **The uplink is missed** |
| Five relays silent | 8 s more | 4.8 s more. An earlier build took 11.0 s where this took 13.5 | Met |
| [A country](separate-machines.md); a lone alert there | 25; 10 | 25.07; 9.1 † | **Missed by 0.07 s**; met |
| All relays restart | Current in 15 s | [Minutes, with 6,250 phones to a relay](bugs/restart-storm.md) † | **Missed** |
| Phones return; relays restart in waves | | [Slices and a full relay](failing-at-the-peak.md) † | **Partly missed** |

## Still open

- [The known issues](known-issues-0.6.0.md). The worst are `restart-storm` and `many-cut-links`, which break the 10 s at the light pace.
- A phone that reads a long alert newest page first dates it by its first page, which was once 16 s early. That has no test.
- `lantern check`'s twins have not run in full on the lossy network.
- No relay has had a full share of 41,667 connections.
- The repeat after a missed receipt, and the counts after a repair, were tried by nobody but their authors.
