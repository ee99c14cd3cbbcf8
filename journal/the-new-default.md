# Making encrypted reads the default

## The problem

The default of 0.7.0 trusted no relay, but took 77 s for the citywide alert and 194 MB of a phone's day. Encrypted reads at the light pace took 9 to 10 s and 55 MB, and were a member's choice.
Two things were to be decided: what size of page the default should have, and how to change the default without breaking what people already run.

## The size of a page

Each row is one run of `SLICE=32 PHONES=400 benches/targets.sh LANTERN city-lists`, on a development build with four cores of a crowded machine. Every answer was right.
A run is too short to average the audits, so the phone's day is computed from the frames, without about 2.5 to 5 MB of audits. The disk is scaled to a city's relay.

| Column; page; members in a channel | p99, s | A lone alert, s | A phone's day, MB | A relay's day, GB | Arithmetic |
| --- | --- | --- | --- | --- | --- |
| **204 bytes; 4 s; 32** | 9.1 | 3.7, or 6.1 for two columns | 52 | 77 | 1 |
| 306; 4 s; 32 | 8.7 | 4.2 | | 115 | 1.5 |
| 360; 4 s; 32 | 5.2 | 4.2 | | 135 | 1.8 |
| 408; 4 s; 32 | 5.7 | 3.8 | 66 | 152 | 2 |
| 408; 5 s; 32 | 5.8 | 4.9 | 53 | 122 | 1.6 |
| 408; 6 s; 32 | 6.9 | 6.0 | 44 | 101 | 1.3 |
| 408; 6 s; 24 | 7.0 | 6.1 | 44 | 120 | |
| 510; 6 s; 32 | 6.9 | 5.9 | | 127 | 1.7 |
| 510; 6 s; 48 | 6.9 | 5.9 | | 104 | |

With one sender (`city-one`), 204 bytes every 4 s took 20.2 s, 408 every 6 s took 17.9 s, and 510 every 6 s took 12.3 s.

The wait is a staircase. A text and a channel's records need about 350 bytes, so nothing is gained until one column holds them, and nothing more after that.

We expected to take 408 bytes every 6 s. It is 2 s quicker in the main job on less data, and sends a third fewer frames. What we had not counted is that all the arithmetic goes with a column's bytes in a second, for backlogs too.
The [morning's crowd](encrypted-backlogs.md) leaves four cores about a fifth to spare, and a model of it fails at 1.4 times the work. That setting would also make a short alert wait 6 s, an alert that is passed on 12 s, and a dozing phone take 41 MB for 33.

**So the default stays at 204 bytes every 4 s.** No setting beat it overall. A federation whose relays have twice the cores and disk can found with `--column-bytes 408`. We expected that to bring the alert in under 6 s, but [the one run of a whole city](#other-loads) took 8.7 s.

## Changing the default

| Option | Verdict |
| --- | --- |
| `found` always takes the light pace, and refuses what that cannot have | It breaks every documented command with `--epsilon` or `--pace`, and a trial with two relays of one cooperative |
| A list of the options that imply the whole pace | It repeats the light pace's own checks, and misses slow uplinks |
| Chosen: draw the federation up at the light pace, and take the whole one if that is refused | One rule, and the refusal is the reason that `found` prints. A named pace or `--page-seconds` is never overruled |

The light pace used to demand an answer about retention. Now pages are kept for ever unless that takes a relay over 10 GB a day, at either pace, and then `found` asks.
The uplinks are now judged by what encrypted readers need, which is about a quarter more than light readers do.

A phone's choice is stored when it first joins, so existing phones keep theirs.

## What it did to the tests

Changing the default silently changed the workload of every test that named no pace or no way of reading. Only four of the phone's simulated tests failed, but over twenty places made a new phone, and the rest would have gone on passing while they no longer tested light reads.
So each such test now names what it played before. The price is that most tests on real processes still run at the whole pace. The demo, the check, one browser journey and the one simulated world play the default.

## The runs

All ran on 32 virtual cores of an AMD EPYC with AVX2, in release builds, with no delay and 4,000 live phones. In every replay all notifications were right, and none was late.

### Each version's default

`benches/targets.sh LANTERN city-lists` played the whole city. The two versions took turns, with no warm-up, and no round was lost.

| | 0.7.0 (8b38ab0e) | 9269866a |
| --- | --- | --- |
| p99 of live phones, s | 87.0, 85.0, 86.7 | 9.3, 9.1, 9.2 |
| p99 of all, s | 77.0, 76.8, 76.9 | 9.2, 8.8, 9.1 |
| Median of all, s | 45.2, 45.1, 45.2 | 6.4, 6.2, 6.4 |
| A lone alert of one column, s | 43.4, 46.1, 43.4 | 4.0, 4.0, 4.0 |
| The same of two | 92.1, 96.1, 92.1 | 8.2, 8.2, 8.2 |
| A phone's day, MB | 194.5, 194.3, 194.3 | 55.8, 54.4, 54.7 |
| A relay's cores | 0.13, 0.13, 0.13 | 0.15, 0.14, 0.14 |
| A relay's memory, MiB | 214, 212, 213 | 501, 491, 484 |
| A relay's day, GB | 6.2 | 76.8 |
| Core-seconds for which the host kept the machine waiting | 19, 4, 4 | 1, 2, 2 |

### Other loads

These are single runs of the whole city at e06abffd, on a busier host.

| Row | Median of all, s | p99 of all; of live phones, s | A lone alert of one column, s | A phone's day, MB | The host's waiting, core-seconds |
| --- | --- | --- | --- | --- | --- |
| `city-one` | 13.9 | 20.4; 23.5 | 4.1 | 55.1 | 174, with the next row |
| `city-lists -- --column-bytes 408` | 4.8 | 8.7; 8.7 | 5.4 | 71.4 | |
| `city-languages` | 11.6 | 28.4; 28.5 | 4.1 | 55.2 | 109 |
| `passed-on` | 5.7 | 16.1; 16.3 | | 55.7 | 302 |

The same host played the slices that [the plot](../docs/performance.md#choosing-the-pages) shows. They bear out the staircase, and none beats the default on all three measures.

**We trusted slices too far.** They gave 4.2 s for 408 bytes, and 9.4 s for [an alert that is passed on](marked-alerts.md), whose target is 10 s. The whole city needed one and two pages more.
A slice gives each agent a slice of her roster, so she starts sooner, and here 300 agents shared 32 busy cores with all the relays. We take that for the cause, but traced neither run.

### The morning again

[The morning at its true size](encrypted-backlogs.md#the-morning-at-its-true-size) had not been run since relays were given [a queue at the door](crowds-at-the-door.md). This is one run of the same command at e06abffd, on the busier host, which kept the machine waiting for 191 core-seconds.

| Measure | Before | Now |
| --- | --- | --- |
| A new page before the crowd, p99, s | 1.45 | 1.53 |
| The same during it: p99; slowest | 1.58; 1.90 | 2.17; 2.32, and no partner was called silent |
| From connecting to the newest page: p99; slowest, s | 1.55; 1.87 | 2.19; 2.35 |
| A backlog: median; slowest, s | 183; 209 | **479; 578, of the 360 that ended.** The other 241 of that front's phones were still behind when the benchmark gave up after 600 s |
| Memory, GiB; mean uplink, Mbit/s | 5.7; 344 | 5.7; 296 |

**This run fails the gate of five minutes.** The relay used 3.95 of its four cores, and counted 131,319 refusals. Before the crowd it used 1.44 cores, and one phone's night took 8.0 s.
The model has a cliff just here: with the costs of a host whose threads are all busy, it gives a median of 457 s. But the steady page was only 5% slower than before, so the change in admission is not ruled out.

We suspected that change, which ends a fetch as full when a front is pressed and a partner is late. But on a quicker machine the same design met the gate in 211 s, and missed it in 490 s with half the cores.
[The cliff was the timetable's](encrypted-backlogs.md#a-scan-that-falls-behind): phones skipped blocks once a scan was 11 s behind. With that mended, one run on the quicker machine took 179 s as a rule and 209 s at most.

## Against the gates

These are the gates at the release.

| Gate | State |
| --- | --- |
| A review by someone who wrote none of it | Met |
| All six replicas collude, and planted controls are caught | [Met](checking-0.8.0.md#lantern-check) |
| No backlog over five minutes in a morning's crowd | Met in [one run of the mended scan](encrypted-backlogs.md#a-scan-that-falls-behind), in 209 s. Before that it was met twice, and failed once on a busy host that was not tried again |
| One liar delays no alert past 10 s | Met while relays are calm, and [in a crowd that is not in her way](crowds-at-the-door.md#a-liar-that-shows-a-crowd). **[A liar still adds to a queue that an honest replica reckons at over 5 s](bugs/liar-beside-a-long-queue.md)** |
| The whole check and the recorded load, on a quiet machine | [Both passed on fresh seeds](checking-0.8.0.md), and the decoders were [fuzzed](fuzzing.md#the-runs-for-encrypted-reads). They had cores of their own, but the rest of the machine was busy |

The plan was that the default goes back if a gate fails, and the gate on liars does not hold to the letter. **We kept the new default all the same.**
What is left of that fault needs a liar and an overload together, and it is in the queue at the door, which light reads share. It can hold a phone for about 80 s, where the old default takes 86 s for every citywide alert with no liar at all.
Whoever weighs that otherwise must change `Choice::ON_JOINING`, `Founding::settle_pace`, and the defaults of `demo`, `check` and `replay`.

## Against the targets

| Measure | Target | Figure | Verdict, and the cause of a miss |
| --- | --- | --- | --- |
| `city-lists`, live phones | 10 s | 9.1 to 9.3 s | Met. [Separate machines](where-the-time-goes.md) took 10.1 s |
| `city-one` | 22 s | 23.5 s | **Missed** in its one run. All notifications took 20.4 s, against 19.7 with light reads. The live phones' slowest 1% are 40 notifications, and a page more or less for a few of them moves it by seconds. We did not trace them |
| `city-languages` | 29 s | 28.5 s | Met |
| A lone alert | 5 s | 4.0 s; 8.2 s | Met for one column. **Missed for a text of two,** which needs two pages |
| Columns of twice the width | 5.5 s on 70 MB | 8.7 s on 71.4 MB | **Missed** by the whole city, probably because agents missed their first page. A slice took 4.2 s. Frames alone are 66 MB, and audits and requests come on top |
| From a page to a phone's check | 1 s | 1.3 to 1.6 s | **Missed.** All 32 buckets publish at once in the benchmark, which is [5 s of a core](encrypted-read-tuning.md) |
| A phone's day, live | 55 MB | 54.4 to 55.8 MB | At the target. Audits are drawn by chance, so runs fall on both sides |
| The same, dozing | 35 MB | [33 MB](encrypted-backlogs.md) | Met, counting only answers |
| A relay's arithmetic with AVX2 | 1 core | 0.91 to 0.96 for the kernel, and 1.2 to 1.4 in a server | Met only by the kernel alone |
| The same with AVX-512 | 0.5 core | 0.74 to 1.1, on a busy Xeon | **Missed.** [Half the time](encrypted-read-tuning.md) is outside the loop of products |
| A relay's memory | 7 GB | 5.6 to 6.2 GiB | Met |
| One phone's night: the newest page; all | 2 s; 20 s | 0.08 s; 8.0 s | Met |
| The same in a morning's crowd | 2 s; 120 s | 1.9 s; 209 s | **Missed.** The circular scan takes 192 s by design, since four cores cannot carry a faster one. On a busy host they [once took over 578 s](#the-morning-again) |
| Asking; reading a page, in Chromium | 100 ms; 1 ms | [4 to 20 ms; 0.08 ms](encrypted-read-algebra.md) | Met on a server's processor. No phone was tried |
| `country-everyone` on a slice | 26 s | [21.1 s](figures-of-0.8.0.md#passing-an-alert-on-and-a-country) | Met. By the kernel's costs, a full share needs [3.5 cores with AVX2 and 9.5 GB](encrypted-read-algebra.md) |
