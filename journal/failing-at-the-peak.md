# Failing at the peak, at the light pace

Every figure is of **one run**, on 1,500-byte packets with round trips of 40 to 80 ms and 1% loss. The machine was a 32-core AMD EPYC at load averages of 50 to 400,
unless a figure says "quiet". The rows ran on several commits of one day, before and after streams. No run lost, doubled or altered a notification.

## What was run, and what was scaled

| Run | Real | Scaled or left out |
| --- | --- | --- |
| A slice: `SLICE=32 benches/targets.sh LANTERN ROW` | 8 relays, 300 agents, 4,000 live phones and 18,762 notifications, with a city's load in each of 8 buckets | A relay has 500 phones and 6 buckets, not 41,667 and 32. Rosters are a 32nd. Disks are memory |
| The same with `MESH_MBIT=4`, for returning phones | Each relay has 16 Mbit/s: a gigabit's part for its phones, and 4 for the mesh | Only the relay's own pacer holds its links to fronts to that. The network does not count them |
| The fronts' benchmark, under `lantern-testbed lossy --` | Six servers, real sockets, every answer checked. Relay 0 has a handshake for each subscription | Simple phones that sealed their shares beforehand. Only relay 0's phones and partners have loss. Its 45,000 subscriptions share 13,889 connections, since a process may have 20,000 files |
| A quarter of that: `--subscriptions 11250 --uplink-mbit 250 --phones 10417` | The same load for each bit of uplink | A quarter of the work for each core |

Missed pages of over a minute were made ahead of the clock, by real replicas, and hold only cover. Power loss undid unsynced writes, and left the first of each file's half written.

## The slices

| Row | Target | Measured | Verdict |
| --- | --- | --- | --- |
| `peak`, with no fault | | p99 9.0 s | |
| `peak-silent`, one relay of eight | The p99 grows by at most 8 s, and nothing is late | 12.6 s; saved to shown at most 5.4 s. A quiet whole city with five silent: 11.0 s and 4.7 s | Met |
| `peak-minute` | New alerts and backlog within 10 s | 5.0 s and 6.0 s at most | Met on the slice |
| `peak-hour` | New alerts within 10 s | 210 of 8,744 were late, by up to five minutes. After the fix below, from 27 minutes away, none: at most 2.4 s | Met; the whole hour was not run again |
| | Backlog within 1.25 times its bytes | 326 s, where the bytes need about 210 | **Missed**: 1.55 |
| `peak-restart`, all silent for 10 s | Phones current 15 s after a majority is | p99 7.9 s, at most 8.8 s, counted from the processes' start | Met on the slice |
| `peak-waves`, a quarter every 5 s | Nothing is lost | p99 15.3 s. But 4 of 4,378 were late, the worst at 13.9 s. A second run, at a load average of 500 to 875, had 1,277 late, the worst at 51 s | **Promise 1 missed** |
| `peak-power`, two replicas | Nothing is lost | p99 12.6 s; saved to shown at most 5.5 s; no round lost | Nothing lost. The slowest waited one page more |
| `peak-wiped`, an hour to fetch | Nothing is lost, and new pages are not delayed | p99 8.5 s. Current after 3.9 s, and all 600 MB after 19.1 s, read back from its disk | Met |
| `peak-agent`, 18,750 queued | It sends within two pages of starting | Phones showed more after 2.4 s | Met on the slice |

The wiped disk filled at about 320 Mbit/s. At that rate a city relay's hour (3.2 GB) takes 80 s, and its week (537 GB) 3.7 hours.

## A relay's full load

The slowest subscription's time until it has all that it missed, in seconds.

| Scene | Its bytes need | Full, on 16 quiet cores: relay 0; the others | A quarter, on 8 busy cores: relay 0; the others |
| --- | --- | --- | --- |
| A new page, p99 | 0.7 | 1.8 | 0.8 |
| A third return from a minute away | 3.9 | **33; 15** | 8.2; 7.8 |
| All subscribe afresh | 0.8 | **19.5** | 11.4; 9.9 |
| A third return from 256 pages away | 66 | Did not end in the time given | 98; 82 to 85 |

**A full relay has not been shown to meet these targets.** The full run came before the last two changes below. Its six relays wanted two cores each beside their phones, so the machine was part of the limit.
Subscribing afresh costs a full relay 40 to 65 s of one core, of which opening shares is 40%. So 15 s needs four cores or more.
In the minute's scene new pages fell behind, 178,356 silences were named, and each made all four replicas answer again. Nothing damps that yet.
On the busy machine, the full load on lossy links fell ten pages behind twice, before all had subscribed.

## What was changed

| Cause | Change | Gain by itself |
| --- | --- | --- |
| Links between replicas were TCP with CUBIC. One must carry 23 Mbit/s, and no replay had enough phones to ask that | They use BBR, and the package loads its module | One bare socket: 2.1 Mbit/s before. After, a page's 11.6 MB in 0.5 to 2.9 s |
| On a path slower than the uplink, new pages waited behind backlog, and fronts began scans until all were too late | New pages pass in each outbox. A replica that is late with scans is asked for no more | 1,000 subscriptions: new pages at most 20 s, then 2.3 s. The second run had loss at one relay and not six, so not all of that is the change |
| An old page, read ahead of the cursor, made a phone forget a record in a new page. That alert then waited for the whole backlog | It keeps the newest records | 210 late, then none |
| Backlog took nine tenths of the uplink whatever the mesh sent, and left nothing for handshakes | It makes way for the mesh | A run that we stopped after three minutes; then a shorter absence with 1 Mbit/s more ended in 73 s |
| A front began 14 MB of fetches on any uplink | Half a second's worth | Not measured |
| One gate added a request's processor time to its uplink time | Two gates | Computed for 45,000 fresh subscriptions with a backlog: 15.5 s, then 8.4 |
| One thread scanned, and two opened shares | Three and four | Not measured. At a quarter of the load scans take 0.53 core |
| A returning phone's first four pages went among everyone's new ones | One, if she must fetch anyway | At a quarter, sums fell from 0.105 core to 0.060 and the median from 6.5 s to 5.1. The slowest rose from 7.5 s to 8.2 |

## What is still missed

- **A long backlog.** Subscriptions get nine tenths of the uplink, which alone makes 1.16. On the slice, each page cost 1.43 times its bytes, and the first half minute went on dialling and sharing again.
  A fetch that has waited 8 s is refused, and its phone rests for 5 s, so a crowd that came together leaves the link idle together.
- **Waves.** A restarted relay needs 2.5 to 4 s to have its pages, and the row kills the next ones after 1 s. Phones then spent 50 kB each on sharing again. We guessed that they kept
  partners barred for too long, but the phone's simulation passed the same waves with relays that are ready at once. If they lack partners for 3 s, it takes up to 15.4 s. That is the open bug `hasty-waves`, whose cause is not traced. Wait until relays are current before restarting more.
- **A phone dials all six replicas** when handshakes take over 0.7 s, which multiplies a storm by five.

## The replay's own bottleneck

The first `peak-restart` took 51 s, with 3,428 late. Each thread had 2,000 phones, which waited for each other and took their relays for slow. With 250 it took 7.9 s, on a machine that was also less busy. That made the product no faster.
The one whole city had the old threads too, and broke a rule, probably the 10 s: saved to shown took 24.8 s across 10 s of outage.

## The control of `collusion`

It was a committee. Now the checker displaces one of the organizer's columns, and has one agent repeat 16 bytes, in two surges of three. No size, time or count of anything sent changes.
Both were caught at both paces. At the light pace each leaned one way in 32 or 33 trials, and the other way in none. The first run at the whole pace timed out on four crowded cores, and the same seed was run again.
A later run missed the relays' leak, seeing it in only 19 trials: the checker forgot columns of rounds that fell between trials. It now keeps them, and that seed was caught on a less busy machine.

## Later runs on a machine of its own

One run each, after the changes above.

| Run | Result |
| --- | --- |
| `peak-restart`, the whole city | Nothing was late by the judge's rule. The p99 was 36.1 s, and saved to shown at most 18.2 s across 10 s of outage. Relays had their pages within 8.2 s of starting |
| `peak-agent`, the whole city | Phones showed more 4.8 s after the start, and the p99 was 39.2 s. An earlier run had not ended after 240 s, while the host took back 2,276 s of processor time |
| A full relay, a third back from a minute away | All caught up in 10.7 s, against 33 s before, with no silence named. **Still a miss** |
| The same run, while all first subscribed | New pages took up to 34 s, and 6.9 s in the steady scene after it. We did not trace that. The scene of subscribing afresh did not end in the time given |
| `peak`, `peak-power` and `peak-waves` as three eighths at once | Void: 71 s with no fault at all, and up to 215 late. The host took back 981 s. Nothing was lost |
