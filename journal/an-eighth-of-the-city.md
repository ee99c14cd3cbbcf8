# An eighth of the city on separate machines

## The question

[The run with every phone](the-whole-city.md) failed because 25,000 phones choked the link that they shared, and it costs 22 core-hours a minute. One machine can show that choke with 600 phones, but not what a relay's kernel and a real round trip add to a crowd's return.
So the question for separate machines is this. With the same 25,000 phones behind each link, and the same 12,500 on each relay, do all get the citywide alert in time, and come back from a restart of every relay with nothing lost?

An eighth of the city is the smallest cluster that keeps both loads and still has several shards on each relay.

## The answer

**Yes for the alert and for losses, and nearly for the restart.** In the last run the p99 was 9.2 s, and all 75,050 notifications were right and in time. The last phone was current 15.2 s after the relays' return, against a target of 15.

| | Before the work on returns (832330c9) | With it (3fcc0270) | And with its straggler mended (6bd9ae5e) |
| --- | --- | --- | --- |
| The alert: median; p99 | 6.8; 9.5 s | 5.7; 9.5 s | 5.5; 9.2 s |
| Lost, doubled or wrong | 0 | 0 | 0 |
| Shown over 10 s after they were saved | 7 | 0 | 0 |
| Current after the restart: median; p99; last | 13.9; 30.7; 35.7 s | 4.9; 10.3; **42.8 s** | 5.5; 13.4; 15.2 s |
| Subscribed 4; 8; 12 s after the restart | 3; 18; 42% | 57; 95; 100% | 52; 82; 98% |
| Handshakes for each phone, in the 40 s after it | 1.21 | 1.16 | 1.12 |
| Dials that relays turned away then, for each phone | 0.88 | 0.18 | 0.29 |

Each column is one run, on a new set of machines. The third's slower middle may be those machines, or the mending. We did not trace it.

**The slice did not show the choke that it was sized for.** Even the first run got all its phones in, so these runs do not show that the choke is cured. Their processors were probably faster than the whole city's, whose tunnels each had one full thread. [One machine shows the cure](one-upload.md), and the whole city must still be asked again.

## Method

Twenty relays had 4 cores each, all 300 agents shared 8, and ten machines of 8 had 25,000 phones each. All were virtual AMD EPYCs with AVX-512. Every path had 1,500-byte packets, a round trip of 60 ms and 1% loss each way.
The phones all started together, about three minutes before the send. All relays were killed at second 40 and started at second 50, and lone alerts went on until second 70. A process could open 20,000 files. The three runs took 64 core-hours.

    SLICE=8 KEEP=runs RELAYS=20 PHONES=250000 HOSTS=… benches/targets.sh lantern machines-return -- --shards 32
    benches/machine.sh lantern runs/machines-return records START 170 INDEX 1 10

Only the lone alerts were sent near the restart, so few notifications could have been late by it.

## Where the time goes

These are the last run's. The hardware's limit is about 2 s, [counted as before](where-the-time-goes.md) with 12,500 phones on a relay's gigabit. The page clock's limit is [7.9 s](the-agents-start.md#the-limit).

| Phase | Half | 90% | The last |
| --- | --- | --- | --- |
| An agent's first column is due | 0.81 s | 0.94 s | 4.56 s |
| Its last is due | 8.44 s | 8.69 s | 13.75 s |
| A relay holds the last page | 9.31 s | 14.01 s | 14.01 s |
| An agent has its last receipt | 8.90 s | 9.11 s | 14.03 s |
| A live phone shows the alert | 5.45 s | 8.48 s | 14.26 s |

| A live phone's wait | Median | p99 | Mean for the slowest 1% |
| --- | --- | --- | --- |
| Until the next page is due | 2.00 s | 3.94 s | 0.72 s |
| For a later page | 4.00 s | 8.00 s | 8.03 s |
| Until half the replicas hold it | 0.40 s | 0.49 s | 0.46 s |
| Until her phone shows it | 0.13 s | 0.43 s | 0.20 s |
| In all | 5.45 s | 9.24 s | 9.41 s |

| In the first 8.5 s: mean (most) | Lantern computing | Other computing | Taken by the host | Cores idle | Sending, of 1 Gbit/s | Disk busy |
| --- | --- | --- | --- | --- | --- | --- |
| 1 for organizers | 35% | 10% | 0% | 55% | 2% | 13% |
| 10 for phones | 23% (29%) | 5% (6%) | 3% (23%) | 68% (75%) | 1% (1%) | 0% (0%) |
| 20 for relays | 13% (17%) | 12% (16%) | 1% (12%) | 74% (81%) | 7% (9%) | 1% (2%) |

**The machines wait for the page clock,** so [its shape](page-shape.md) is what stands in the way of 7 s.

**The last ones missed their first page.** Nearly all of the slowest 1% were in the four shards that were due 0.4 to 0.8 s after the send, and came in a third page.
All 300 agents share one machine and one disk here, and in the second run its cores were full for 1.3 s. On six local cores the same slice took 8.08 s with its stores in memory, and 8.58 s with them on one disk, in one run each.
So most of that start is probably the test bed's, though no run has given each agent a machine.

## Where a return's time goes

In the first run a relay let in 700 phones a second with all four cores busy, and the kernel and the tunnel had nearly half of them. In the second it let in about 2,500 a second at the peak.
This is one relay of the second run, from 2 to 8 s after its start.

| Part | Of its time |
| --- | --- |
| The tunnel, and the kernel's workers | 27% |
| Idle | 14% |
| Opening questions | 13% |
| Answers | 12% |
| TLS and phones' tasks | 12% |
| The door, the pacer, the front and partners | 13% |
| The mesh, and the rest | 9% |

In that run 13 of 20 relays reached their limit of 14,475 connections, since phones kept spare ones for 10 s. Those now close once she is served.
The 43 s were probably [the straggler that one machine showed](what-a-return-costs.md#step-by-step), since the tail went when that was mended.

## On one machine, with 16,000 phones on each of six relays

`benches/crowd.py LANTERN crowd-restart` kills all relays for 10 s in the surge. The two versions took turns on 32 cores, which relays and phones shared. No run lost, doubled or altered a notification.

| | 0.8.0 | 6ab8dcef |
| --- | --- | --- |
| Late, of 75,050 | 37,391; 42,775; 41,318 | 13,944; 10,292; 17,349 |
| The alert's p99, s | 54.8; 58.0; 60.0 | 38.7; 38.6; 39.0 |
| The median phone is current, s | 18.9; 23.0; 22.8 | 9.8; 10.0; 10.3 |
| The last, s | 43.4; 47.7; 49.2 | 30.4; 32.7; 33.8 |

**The target of 10 s with nothing late is missed.** The 96,000 simulated phones took 19 to 24 of the 32 cores in the first seconds, and left the relays 5 to 8. So this run times the phones' machine as much as the relays. It was before the straggler was mended.
