# Every phone in the city

## The question

Lantern had never run with more than [300,000 of its 2,000,000 phones](where-the-time-goes.md#with-the-cure). One machine cannot hold them: they need about 400 busy cores for the phones alone, and a process here may open 20,000 files.
So the question for separate machines is this. With all 2,000,000 phones live, each on its own connection, does the citywide alert take 12 s or less, and do the phones all come back from a restart of every relay with nothing lost?

One run asks both, since starting the machines and letting the phones in is most of its cost. The alert goes at second 0. All relays are killed at second 40 and started at second 50, while lone alerts go on until second 70.

The plan was 125 relays with 16,000 phones each. But all our phones are behind 80 addresses, and such large networks may take only three quarters of a relay's 19,300 connections. So there are 156 relays with up to 13,000 phones each, and 256 shards so that they divide evenly.

## The answer

**Not yet.** All 2,000,000 phones can be live and served, and what is saved then reaches 99% of them in 0.9 s. But neither of two runs brought the whole alert in 12 s, and the phones did not all come back from the restart.
No run showed a wrong text, a double or two histories.

| | All phones start together, and relays restart | Phones start over three minutes, with no restart |
| --- | --- | --- |
| Subscriptions at the send | 1,321,000 | 2,008,000 |
| Saved | All 600,400, with a p99 of 10.7 s | 500,407 of 600,114 when the run ended, after 36 s |
| Saved, and not shown by the end | 167,645 | 0 |
| Shown over 10 s after they were saved | 55,552 | 0 |
| Of the alert's 600,000, shown within 12 s | 62% | 80% |
| p99 | **None:** 28% had not come | **None:** 17% had not come |
| What stood in the way | Phones choked their own machines' links | The agents of one machine used a small part of their channels |

## Method

The product is 0.8.0 with its defaults, but for the shards. Each relay had a virtual machine of 4 cores, agents shared 6 of 8, and phones 80 of 8. Every path had 1,500-byte packets, a round trip of 60 ms and 1% loss each way.
The network runs through one thread of a tunnel on each machine. In the second run hosts took back 11% of the time on average, and over half of it on the worst machines.

    KEEP=runs RELAYS=156 PHONES=2000000 HOSTS=… benches/targets.sh lantern machines-return -- --shards 256
    benches/machine.sh lantern runs/machines-return records START 170 INDEX 6 80

The second run had the same machines and `STAGGER=20`. It played the same load without its faults and its sends after second 20, for 36 s. **That is an easier run, made after the first had failed.** The two took 464 core-hours.

## The first run: phones choke a link that they share

The phones began to dial 190 s before the send. Relays served about 1,300,000 after two minutes, and that number stayed level. They lost no round until they were killed, so the queue at their doors did its work.
The rest were on 41 of the 80 machines, which had not got all their phones in by the send. We sampled ten machines, 100 s after the relays' return.

| A machine with 25,000 phones | Its tunnel's thread | Dials a second | TCP segments sent in a second | Segments sent again |
| --- | --- | --- | --- | --- |
| Three that were served | 26 to 36% busy | 4 to 10 | 18,000 to 21,000 | Under 40 |
| Seven that were not | 95 to 98% | 5,700 to 23,000 | 83,000 to 115,000 | 19,000 to 111,000 |

So a link that carries its phones with a third of its room has a second state, which it does not leave. Once it drops packets, each phone takes her relays for dead, and dials up to once a second. Those dials keep it full.
The notices of a crowd cannot help, since the relays have room. The three machines that were served had all their phones back after the restart. Over all phones, the median return took 32 s.

This is the loop of [`restart-storm`](bugs/restart-storm.md), moved from the relays' links to the phones'. A real carrier has far more room than one thread of a tunnel, but a mast or a building may not.
The cure that we would try is for a phone whose dials all go unanswered to wait ever longer. It conflicts with the promise of 10 s after an outage, so it needs a design and not a patch.

**Judged for loss.** The relays' logs had no conflicting page, and every notification was saved. Those that were not shown belong to phones that had not caught up when the run ended, so they count as missing and we cannot show that they would have come.
The judge also counted 24 alarms and 233 incomplete logs. Its readers for those ran on the same choked machines, and the alarms that we read say that they could not fetch pages.
By our own mistake, four of the 800 processes of phones were ended three minutes after the stop, before they had written their records. Their 10,000 phones count as having shown nothing.

## The second run: the largest agent stays slow

With a machine's phones switched on 2,500 at a time, all were subscribed 30 s before the send. A relay with about 13,000 phones took 2.8 GB, and 3.1 at most. A phone read at a rate of 57 MB a day.

| Agents' machine | Notifications | p50, s | p99, s | The last, s |
| --- | --- | --- | --- | --- |
| Five of the six, with 250 organizers | 437,781 | 6.6 | **9.4** | 16.9 |
| The sixth, with the largest organizer | 162,724 | | | 99,706 were still in its outboxes |

The largest agent saved about 2,400 notifications in each page, where the first run had saved its 94,000 in 14 s. That is about one of her channels in each bucket. Her machine had at least 30% of its time to spare for the first 15 s, and her neighbours on it were slow too.
So we infer that they had taken their link for thin before the send, perhaps while their host held them up. The replay does not record that limit, so we did not see it directly. It is now the open bug [`thin-after-a-stall`](bugs/thin-after-a-stall.md).

These tables cover only what was shown. The hardware's limit is about 2 s, [counted as before](where-the-time-goes.md) with 13,000 phones on a relay's gigabit.

| Phase | Half | 90% | The last |
| --- | --- | --- | --- |
| An agent's first column is due | 0.34 s | 0.77 s | 3.02 s |
| Its last is due | 8.30 s | 12.61 s | Not by the end |
| An agent has its last receipt | 8.77 s | 13.20 s | Not by the end |
| A live phone shows the alert | 6.69 s | 8.93 s | Not by the end |

| A live phone's wait | Median | p99 | Mean for the slowest 1% |
| --- | --- | --- | --- |
| Until the next page is due | 1.98 s | 3.96 s | 2.25 s |
| For a later page | 4.00 s | 20.00 s | 21.28 s |
| Until half the replicas hold it | 0.46 s | 0.92 s | 0.74 s |
| Until her phone shows it | 0.18 s | 0.88 s | 0.23 s |

| In the first 8.9 s: mean (most) | Lantern computing | Other computing | Taken by the host | Cores idle | Sending, of 1 Gbit/s |
| --- | --- | --- | --- | --- | --- |
| 6 for organizers | 40% (49%) | 12% (14%) | 5% (12%) | 43% (48%) | 2% (3%) |
| 80 for phones | 27% (46%) | 6% (9%) | 12% (52%) | 54% (77%) | 1% (4%) |
| 156 for relays | 21% (48%) | 17% (25%) | 11% (55%) | 51% (73%) | 9% (12%) |

With every phone live, the machines still wait for the page clock, and the relays' disks were 2% busy. The last ones were last because of their agent: no shard had over 1% of them.

## What we guessed wrong

- We sized the phones' machines by their cores, and forgot that a machine's network is one thread. The runs with 300,000 had 5,000 phones on each, and hid this.
- We expected the relays to be what gave way. They did not, in either run.
- We had blamed a slow agent in [an earlier run](where-the-time-goes.md#with-encrypted-reads) on a computer with no time to spare. This one had time, so a short stall may be enough.

## The next limit

The agent's rule for thin links comes first, since one agent decides the city's p99. Then comes a phone's patience on a link that others share.
