# Where the time goes in the citywide alert

One machine cannot say whether a relay computes, sends, writes or waits, because 48 relays share its cores and their packets take no time.
So the question for separate machines is this: in the main job at full size, on a network with delay and loss, how far is the wait from what the hardware needs, and what takes the rest?

## Method

The load is `city-lists` at full size: 2,000,000 members, 300 organizers, 48 relays and 600,400 notifications. **Only 60,000 of the phones are live,** unless a run says otherwise, because the test bed cannot yet afford more. The others' notifications are checked afterwards on the published pages.
Each relay has a virtual machine of 2 cores, agents share 6 machines of 3, and phones 12 of 4. All are AMD EPYC, and the first run's have AVX-512. Every path has 1,500-byte packets, a round trip of 60 ms and 1% loss each way.
The network runs through tunnels on the machines' own cores, which is most of "other computing". `benches/machine.sh` samples each machine ten times a second, so a relay's times are up to 0.1 s late. `benches/phases.py` makes the tables.

## Before encrypted reads: 0.7.0 with `light-reads`

One run. All 600,400 were right, none was late, and none of 480 rounds was lost. **The p99 was 10.2 s.**

| Limit | p99 | How it is counted |
| --- | --- | --- |
| The hardware, with these 60,000 phones | About 1.3 s | 1 s for the largest agent to seal its 16% of about 19 core-seconds on 3 cores; six one-way trips of 30 ms from agent to phone; and three pages of 0.05 s each on a gigabit |
| The hardware, with every phone live | About 3.3 s | The same, but a relay's 41,667 phones take 0.7 s of its gigabit for each page |
| A page every 4 s, with columns of 204 bytes | 8.7 to 9.2 s | Measured on one machine, where a page reaches its phones in 0.2 s |

The 19 core-seconds are what agents used in the surge beyond their steady rate. The first two rows are computed.

| Phase | Half | 90% | The last |
| --- | --- | --- | --- |
| An agent's first column is due | 0.54 s | 0.79 s | 2.75 s |
| Its last is due | 8.38 s | 11.50 s | 16.12 s |
| A relay holds the last page | 15.90 s | 16.80 s | 16.82 s |
| An agent has its last receipt | 8.96 s | 12.05 s | 16.71 s |
| A live phone shows the alert | 7.02 s | 9.18 s | 16.96 s |

| A live phone's wait | Median | p99 | Mean for the slowest 1% |
| --- | --- | --- | --- |
| Until the next page is due | 1.96 s | 3.92 s | 2.13 s |
| For a later page | 4.00 s | 8.00 s | 7.75 s |
| Until half the replicas hold it | 0.60 s | 0.79 s | 0.58 s |
| Until her phone shows it | 0.10 s | 1.27 s | 0.41 s |
| In all | 7.02 s | 10.16 s | 10.87 s |

| Of | Came in the nth page | Commonest organizers | Commonest shards |
| --- | --- | --- | --- |
| All live phones | 2: 63%, 1: 19%, 3: 18%, 4: 0% | 0: 16%, 1: 7%, 2: 5%, 3: 4% | 39: 2%, 42: 2%, 45: 2%, 36: 2% |
| The slowest 1% | 3: 84%, 2: 11%, 4: 5%, 5: 0% | 5: 44%, 0: 14%, 2: 13%, 1: 6% | 14: 13%, 44: 12%, 35: 9%, 43: 7% |

| In the first 9.2 s: mean (most) | Lantern computing | Other computing | Cores idle | Sending, of 1 Gbit/s | Disk busy |
| --- | --- | --- | --- | --- | --- |
| 6 for organizers | 31% (35%) | 19% (34%) | 50% (57%) | 1% (2%) | 7% (11%) |
| 12 for phones | 16% (22%) | 15% (44%) | 68% (83%) | 0% (0%) | 0% (0%) |
| 48 for relays | 9% (12%) | 24% (73%) | 67% (83%) | 1% (2%) | 1% (5%) |

**The machines wait, and what they wait for is the page clock.** Nine tenths of a slow notification's time passes before its page is due. Relays used 9% of their cores, 1% of a gigabit and 1% of their disks.
The clock is not the hardware's choice. A phone gets an answer for every page whether or not anything is sent, so a page every 4 s is what her day's data pays for.

**The last ones had more work, and no slower machine.** The tail from 9.2 s to 17.0 s is channels that needed a third, fourth or fifth column. A hash puts members in channels, so some channel of a large organizer always has far more recipients than the mean.
Organizer 5 has 44% of the slowest 1%. No shard has over 13%, and their pages took no longer than others' to reach the replicas.

So the levers, in order of what they can give:

1. Fewer pages for the fullest channel, by wider columns or smaller channels. That is 4 s for each page saved, and is paid in relays' disks and phones' data.
2. The 0.6 s from a page's due time to its replicas, where the trips need about 0.1 s.
3. The last hop, which takes 0.1 s as a rule but 1.3 s for the slowest 1%. We take that to be TCP's timer after the loss of a lone packet, and have not traced it.

The same machines then ran the whole pace, which is 0.7.0's default. Its phones' records were too large to collect at once, and we released the machines before we saw that. So that run has no result. The two runs took 24 core-hours.

## With encrypted reads

The product is that of 056f4743, with `--reads encrypted`, on a new set of machines. Those that we looked at were an older EPYC, and their hosts took back more of their time. So these runs cannot be set against the first one second for second.

| Run | p99 | Saved to shown, at most | Result |
| --- | --- | --- | --- |
| First | 22.9 s | 0.9 s | All 600,400 right, none late, no round lost |
| Second, with one agents' machine replaced | **12.6 s** | 1.0 s | The same |
| 300,000 live phones | None | | Pages went on, but most phones were never served |

**In the first, the last ones had a slower machine.** Organizer 0 had all of the slowest 1%, and her notifications were saved 6 to 24 s after the send. Her machine's host had taken back 58% of the time that it was busy, and it had almost none to spare.
We replaced that machine, and changed nothing else. So a large agent on a starved computer doubles the city's p99, and nothing moves her work elsewhere.

These are the second run's tables. The hardware's limit is still about 1.3 s. With every phone live it is about 3.7 s, since a relay's answers then take 0.85 s of its gigabit for each page.

| Phase | Half | 90% | The last |
| --- | --- | --- | --- |
| An agent's first column is due | 0.71 s | 1.38 s | 4.29 s |
| Its last is due | 8.62 s | 12.12 s | 16.62 s |
| A relay holds the last page | 16.20 s | 17.31 s | 17.31 s |
| An agent has its last receipt | 9.27 s | 12.84 s | 17.29 s |
| A live phone shows the alert | 7.76 s | 10.52 s | 16.98 s |

| A live phone's wait | Median | p99 | Mean for the slowest 1% |
| --- | --- | --- | --- |
| Until the next page is due | 1.96 s | 3.92 s | 1.87 s |
| For a later page | 4.00 s | 8.00 s | 10.25 s |
| Until half the replicas hold it | 0.66 s | 1.49 s | 0.88 s |
| Until her phone shows it | 0.08 s | 0.49 s | 0.10 s |
| In all | 7.76 s | 12.62 s | 13.10 s |

| Of | Came in the nth page | Commonest organizers | Commonest shards |
| --- | --- | --- | --- |
| All live phones | 2: 50%, 3: 33%, 1: 16%, 4: 1% | 0: 16%, 1: 7%, 2: 5%, 3: 4% | 39: 2%, 42: 2%, 45: 2%, 36: 2% |
| The slowest 1% | 4: 56%, 3: 44%, 5: 0% | 2: 73%, 3: 8%, 8: 8%, 1: 3% | 34: 16%, 42: 13%, 3: 12%, 38: 12% |

| In the first 10.5 s: mean (most) | Lantern computing | Other computing | Taken by the host | Cores idle | Sending, of 1 Gbit/s | Disk busy |
| --- | --- | --- | --- | --- | --- | --- |
| 6 for organizers | 37% (46%) | 16% (17%) | 12% (29%) | 34% (50%) | 1% (2%) | 13% (29%) |
| 12 for phones | 23% (33%) | 7% (8%) | 11% (32%) | 59% (78%) | 0% (0%) | 0% (0%) |
| 48 for relays | 13% (21%) | 16% (26%) | 14% (58%) | 58% (77%) | 2% (2%) | 1% (6%) |

The picture is the same: the machines mostly wait for the page clock. The step from the replicas to her phone, which has all the new arithmetic, takes 0.08 s as a rule and 0.49 s for the slowest 1%. A relay's computing went from 9% to 13% of two cores, for 2,500 questions.
The 2.4 s by which this p99 is worse are all before the page. A third of the notifications came in a third page, against 18%, and organizer 2 had 73% of the slowest 1%. We take that for agents on slower machines that missed their first page, but did not rule out a change in the agent or the mesh.

### At the limit: 300,000 phones

We added 48 machines for phones, and kept the relays at two cores. All phones were new, and switched on within 10 s. 0.7.0's light reads [failed at that size too](separate-machines.md). We ended the run 190 s after the send, when 45 of 120 processes of phones had not finished, so it was not judged for loss.

| Seconds from the send | Connections | Subscriptions | Refusals a second | Partners called silent, a second | Rounds lost |
| --- | --- | --- | --- | --- | --- |
| -110 | 694,000 | 57,000 | 4,100 | 1,400 | 0 |
| 0 | 686,000 | 67,000 | 10,400 | 3,100 | 0 |
| 90 | 563,000 | 87,000 | 10,500 | 5,900 | 0 |
| 180, as phones' processes ended | 190,000 | 137,000 | 17,700 | 4,700 | 0 |

**The mesh held, and the phones' service collapsed.** The median relay gained 66 of the 67 pages that were due in the 45 s that we sampled, though one gained only 1. Leaders were passed over 201 times.
Relays' machines were 98% busy: 30% in Lantern, 21% taken by the host, and the rest in the kernel and the tunnels.

The phones' machines sent 2.6 Gbit/s two minutes after they started. Relays were then turning away 75,000 dials a second, whose first packets would be about a third of that. The rest is the size of one question for each phone every minute, where one in all would do. We did not trace it, but the counts suggest this loop:

1. A phone sends her 38 kB with her first request, so a refusal comes after the costly part.
2. Taking those bytes in is the kernel's and the tunnel's work, which no priority of the relay's threads can put last.
3. Partners then answer late, and are called silent. Phones that were being served move on, and upload to another relay.

**What stands in the way** is that an upload is not admitted before it is sent, and that a slow partner is still taken for a dead one. The next step is to ask by hash first, let the relay call for the bytes when it has room, and stretch a partner's time by its lag. This run should then be repeated as it is. [The loop has since been traced](crowds-at-the-door.md), and dials matter more than we guessed.
These three runs took 76 core-hours.

## Encrypted reads beside 0.7.0's light reads, on one machine

The whole city ran on 32 virtual cores with no delay and 4,000 live phones, by `benches/targets.sh LANTERN city-lists -- --pace-for light`. The two versions took turns, and all 600,400 notifications were right in each run.

| | 0.7.0, light reads | 344e0bcc, encrypted reads |
| --- | --- | --- |
| p99 of live phones, s | 12.9, 9.1, 9.9 | 9.7, 10.0, 9.0 |
| Core-seconds for which the host kept the machine waiting | 869, 1, 324 | 48, 2,481, 1 |
| A phone's day, MB | 11.2, 10.2, 10.3 | 55.4, 57.1, 54.9 |
| A relay's cores | 0.15, 0.10, 0.14 | 0.16, 0.18, 0.13 |

The two quiet runs gave 9.1 and 9.0 s. So with no delay, neither encrypted reads nor the changes to the agent and the mesh add to the wait.

## The 300,000 again, with one queue

The question for separate machines is whether relays of two cores now serve all of 300,000 new phones that start within 10 s, and how long the citywide alert then takes. One machine cannot say, because the cost that fed the collapse was the kernel's and the network's on each relay's own cores.
The load, the machines and the network are those of the run that failed.

**The first repeat was, by our mistake, of a build without the cure** (b7841b9d). So it shows that the collapse repeats, and what it consists of. Every relay was at its limit of 14,475 connections within 20 s. Fifteen seconds before the send, relays held 140 to 2,700 subscriptions each, of 6,250. We ended the run just after the send, and it has no result.

| One relay, 2 minutes after the phones started | |
| --- | --- |
| Connections accepted; reset; handshakes, in a second | 2,470; 2,240; about 60 |
| TCP segments in a second, in; out | 39,000; 42,000 |
| Of its two cores: the tunnels and the kernel; the host; Lantern | 0.9; 0.4; 0.6 |
| Of Lantern's: the two threads that do TLS and write answers | 0.04 |

Each phone held 2.9 connections and dialled every 2.4 s, however long she had gone unserved. So the relay's cores went on packets that it refused, and subscriptions that it had admitted ended again. The run took about 20 core-hours.

### With the cure

The product is that of 293bde13, with its defaults, and [the queue at the door](crowds-at-the-door.md). The machines were a new set of the same sizes. One run.
**All 300,000 phones were served, and the p99 was 10.1 s.** All 600,400 notifications were right, none was late, and none of 480 rounds was lost. From saved to shown took at most 1.3 s.

| Seconds from the phones' start | Connections | Subscriptions | Refusals so far | Partners called silent so far |
| --- | --- | --- | --- | --- |
| 10 | 295,000 | 21,000 | 0 | 0 |
| 30 | 300,000 | 139,000 | 0 | 6 |
| 50 | 301,000 | 233,000 | 4,900 | 13 |
| 70 | 309,000 | 290,000 | 17,000 | 1,600 |
| 90 | 302,000 | 301,000 | 30,000 | 4,500 |
| 120, the send | 301,000 | 301,000 | 30,000 | 4,800 |

The hardware's limit is about 1.5 s, counted as above with 6,250 phones on a relay's gigabit.

| Phase | Half | 90% | The last |
| --- | --- | --- | --- |
| An agent's first column is due | 0.46 s | 0.62 s | 2.75 s |
| Its last is due | 8.38 s | 11.58 s | 15.75 s |
| A relay holds the last page | 14.41 s | 16.41 s | 16.41 s |
| An agent has its last receipt | 8.87 s | 12.08 s | 16.30 s |
| A live phone shows the alert | 6.99 s | 9.12 s | 16.55 s |

| A live phone's wait | Median | p99 | Mean for the slowest 1% |
| --- | --- | --- | --- |
| Until the next page is due | 1.96 s | 3.92 s | 1.76 s |
| For a later page | 4.00 s | 8.00 s | 8.27 s |
| Until half the replicas hold it | 0.55 s | 0.81 s | 0.59 s |
| Until her phone shows it | 0.12 s | 0.42 s | 0.14 s |
| In all | 6.99 s | 10.13 s | 10.76 s |

| In the first 9.1 s: mean (most) | Lantern computing | Other computing | Taken by the host | Cores idle | Sending, of 1 Gbit/s | Disk busy |
| --- | --- | --- | --- | --- | --- | --- |
| 6 for organizers | 32% (36%) | 14% (16%) | 4% (17%) | 50% (58%) | 1% (2%) | 7% (10%) |
| 60 for phones | 18% (29%) | 5% (8%) | 8% (40%) | 69% (84%) | 0% (0%) | 0% (0%) |
| 48 for relays | 17% (22%) | 20% (27%) | 8% (38%) | 55% (71%) | 4% (5%) | 1% (3%) |

The machines still wait for the page clock. The last ones had more work: 93% of the slowest 1% came in a third page and the rest in a fourth, and one large organizer had 63% of them.
The mesh's wider window took the step to the replicas from 0.60 s to 0.55 s at best, which is within what two sets of machines differ by.

The hosts took 8% of the relays' time here, and 21% in the two runs that collapsed, when the machines were far busier. So the cure had somewhat better machines too.

### A restart of every relay

The same machines and phones then played the same alert, with all 48 relays killed 3 s after the send and started 10 s later. One run.
**Nothing was lost or wrong, and nothing collapsed, but the 10 s promise was broken for 87,457 of 327,215 live notifications.** The p99 was 71 s. Phones were current 13.6 s after a majority's return as a rule, 61 s for the slowest 1%, and 80 s at most. The target is 15 s for all.

| Seconds from the relays' start | Connections | Subscriptions | Handshakes so far | Partners called silent so far |
| --- | --- | --- | --- | --- |
| 5 | 300,000 | 51,000 | 78,000 | 0 |
| 10 | 300,000 | 128,000 | 135,000 | 0 |
| 20 | 302,000 | 205,000 | 209,000 | 7,100 |
| 30 | 302,000 | 254,000 | 259,000 | 10,000 |
| 50 | 304,000 | 297,000 | 311,000 | 19,000 |

A phone made 1.06 handshakes. Relays let in 320 phones a second each at first, which would have served all in 20 s, and then about 100. We take it that the first late answers narrowed the window, which then widens slowly, but did not trace it.
These two runs took about 75 core-hours.
