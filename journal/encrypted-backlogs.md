# Backlogs and dozing under encrypted reads

## The problem

Preparing a night takes [about 9 s of a quiet core](encrypted-read-tuning.md), on each of two relays, and its matrices would take 11 GB. One more phone at the same pages adds about 0.3 s.
If a fifth of a relay's 83,000 phones open in an hour, reading each night by itself takes over 40 cores. So phones must meet at the same pages, at two relays that do not talk about it.

## The roofline of that morning

A relay then answers 4.6 nights a second, half as a front and half as a partner. By the pair of the day it scans 11 of its 32 buckets, or 12 at worst. These are computed from the costs on a quiet AMD EPYC with AVX2.

| Work | Count | Needs |
| --- | --- | --- |
| New pages | 83,000 questions every 4 s | 1.3 cores, as measured in a server |
| The phones' own products | 5.5 billion for each night, which take 0.22 to 0.25 s | 1.0 to 1.2 cores, however phones meet |
| Preparing | 10 s for each bucket's night | 1.2 cores if each is scanned every 90 s, and 0.6 every 192 s |
| Reading and hashing | 0.8 GB for each bucket's night | 46 MB/s of disk, and 0.03 core, every 192 s |
| Uplink | 9.2 MB for each of 2.3 nights a second | 170 Mbit/s, beside 200 for new pages |

In a profile of a crowded relay, the kernel had about 88% of the time, hashing 1%, and TLS less. So four cores leave about 1.5 for preparing, and sharing must be nearly perfect.

## Cutting a fetch

Both relays must make the same tables. These figures are computed, for a dozer's 15 pages.

| Cut | A day's answers | Tables that dozers want |
| --- | --- | --- |
| At the fetch's ends, and at multiples of 32 | 30 MB | One for every different range |
| **Powers of two, each at a multiple of its length** | 34 MB | Mostly the same, whatever their ranges |

A bucket's recent fetches are gathered for up to 2 s. With 1 s, 4,000 phones that returned from a minute away took 21 s of a core, mostly in preparing the same pages again.
Keeping the recent matrices would take about 2 GB, and one question alone costs six times as much as one in a batch.

## The order of scans

| Design | Outcome |
| --- | --- |
| Newest first, as [for light reads](shared-scans.md) | Not built. On paper, newcomers take all the time, and everyone stops about 4% into the night |
| Each bucket has a departure every 90 s, for which its phones come back. Scans share the time | Built first, and kept in [experiments/](../experiments/encrypted-rivals/README.md). Once trains overlapped, each was put off half done |
| The same, but the train with the oldest phone runs to its end first | Built second, and kept in [experiments/](../experiments/backlog-trains/README.md). At a quarter of a city on one busy core, the median was 195 s, and 4 of 138 phones had not finished after 330 s |
| **Phones take one public pair for each bucket and day** | Chosen. A relay then scans a third of its buckets |
| **A circular scan by the clock.** Each block of 128 pages departs every 192 s, and a phone joins anywhere | Chosen. She reads newest first until a pair has been too slow, so nothing changes for a phone that is alone |

The benchmark makes only one relay short of cores, and that flatters trains. A train needs both of its relays to put it first at the same moment, and each has other trains with other partners.
So [a model](../experiments/backlog-trains/README.md) plays six busy relays. Each cell is one run of 20 minutes, with the median and the slowest backlog in seconds.

| Preparing a night, s; a phone's, s; cores for new pages | Trains | Circular | Circular, with links from 2 to 100 Mbit/s |
| --- | --- | --- | --- |
| 9.5; 0.25; 1.4, as on quiet cores | 364; over 725 | 189; 212 | 189; 203 |
| 11; 0.30; 1.6 | 548; over 1,130 | 198; 208 | 198; 214 |
| 13.5; 0.36; 1.6, as on a host whose threads are all busy | 648; over 1,337 | 457; 1,376 | 450; 1,480 |

We tried about fifteen other orders and periods for trains, in runs of 8 to 15 minutes on quiet cores' costs. The best median was 116 s, but none that ran to its end had its slowest under 400 s.
A phone that misses one job is alone at that block, her window narrows, and she falls off the train. A circular scan asks for each block about 10 s before it is needed, so nobody misses a job, and it is slow enough for any link.

Its price is that a backlog in a crowd takes nearly a whole turn, even when the crowd is smaller than four cores could carry. A turn of 110 s would meet the target of two minutes, and would need 3.7 of four quiet cores before the mesh and the disk.
A turn that follows the load needs the front to tell each phone where the scan is. That was not built.

**Wrong guesses.** We expected departures to be enough without a rule for pairs. We set the circular scan aside because a phone needs her newest pages first, but those come by another lane anyway.
And we blamed the miss on a busy machine, until the model failed on quiet cores too.

## The figures

All are of `cargo bench -p lantern-fronts --bench city -- --reads encrypted --scenes morning,doze`, or of one of those scenes. It runs six real servers, checks every answer, and measures relay 0. Pages come from memory, and all buckets publish at the same moment.
Its phones read at 20 Mbit/s with no delay. As real ones do, they leave a first pair that is slow.

### A full share on four cores

Three runs with `--cores 4 --subscriptions 41500 --phones 6000`, on an AMD EPYC with AVX2. Two cities ran side by side on 32 processors.

| Measure | Target | Runs |
| --- | --- | --- |
| A new page at 83,000 questions, p99, s | 1 | 1.34, 1.59, 1.43 |
| Memory, GiB | 7 | 6.2, 5.6, 5.9 |
| One phone's newest page, s | 2 | 0.09, 0.09, 0.06 |
| Her whole night, s | 20 | 6.6, 8.2, 6.6 |
| A new page meanwhile, p99, s | | 1.36, 1.95, 1.39 |
| All doze: a day's answers, without packets' headers, MB | 35 | 32.9, 33.0 |
| Their arithmetic, in cores | | 2.0, 1.8 |
| From waking to the newest page: p99; slowest, s | | 3.3; 4.6, and 3.2; 4.3 |

A new page takes 5 s of a core, so four cores cannot answer all buckets at once in 1 s. A real relay's shards publish at different moments.
The first run of dozers failed: the relay had not kept a question, and the benchmark's phones cannot send one twice. Its writer probably fell behind while the processor was full.
While all subscribed within 28 s, relay 0 turned phones away, and the slowest waited 44 to 167 s for a page. In the second city, some were still returning during the steady pages of two runs.

### The morning at its true size

One run with `--cores 4 --subscriptions 41667 --phones 6000 --calm-start --scenes morning --morning-seconds 260`, on a quiet AMD EPYC with AVX2. The relay had 83,334 questions throughout, and 1,202 phones opened, half with it as their front.

| Measure | Gate | Target | Run |
| --- | --- | --- | --- |
| A backlog: median; slowest, s | 300 | 120 | 183; 209 |
| From connecting to the newest page: p99; slowest, s | | 2 | 1.55; 1.87 |
| A new page before the crowd: p99; slowest, s | | 1 | 1.45; 1.47 |
| The same during it | None is late | | 1.58; 1.90, and no partner was called silent |
| Memory, GiB; mean uplink, Mbit/s | | 7 | 5.7; 344 |

**The gate is met, and the target of two minutes is missed.** The run has no mesh and no disk, and its 41,667 subscriptions share 6,000 connections. The model's second row allows for those.
Its third row shows that four threads of a busy host are too few. An earlier attempt, with trains and two cities on one machine, was cut off before its morning ended. There a night took 13.6 s to prepare, and each further phone 0.42 s.

**[A later run](the-new-default.md#the-morning-again), on a busier host and with the queue at the door, failed the gate.** The next section has the likely cause.

## A scan that falls behind

A phone asked for the four blocks that depart next by the clock. Once a relay was 11 s behind, a block departed while her four were still out, so she skipped it and waited a whole turn for it.
The replica had the same blind spot: it took a block that was asked for late as one of the next turn, and put it off. So a relay that was a little too slow cost its phones whole turns.

Now she keeps the order in which she joined, until she is put off. The replica dates each block from the last that she asked for, and scans in the order of departures. Newcomers wait up to 55 s for the scan to reach them, where they had 28.

### On real servers

Each column is one run of the morning's command, on ten virtual cores of a Xeon with AVX-512. Two cores for the relay stand for a slow host. The other five relays and all phones shared the rest.
Models, builds or tests ran at a low priority beside the first three runs, and one short test beside the last. The host took under 8 core-seconds from each.

| | Before, four cores | Before, two | After, two | After, four (59baebae) |
| --- | --- | --- | --- | --- |
| A backlog: median; p99; slowest, s | 176; 200; 202 | 337; 451; 480 | 242; 396; 414 | 179; 203; 209 |
| The slowest at the pair's other front, s | 211 | 490 | 411 | 203 |
| A new page before the crowd, p99, s | 1.59 | 1.79 | 2.13 | 1.92 |
| The same during it: p99; slowest | 2.38; 3.71 | 1.85; 2.39 | 1.82; 2.20 | 2.81; 3.17 |
| From connecting to the newest page, p99, s | 1.95 | 1.80 | 1.80 | 1.94 |
| The relay's refusals | 44,795 | 87,363 | 35,190 | 50,336 |
| Cores for the steady pages | 0.94 | 0.86 | 0.97 | 1.04 |

Every backlog ended, and no partner was called silent. **Four cores meet the gate here, with or without the change. Two miss it either way,** but the change takes 95 s off their median.
New pages were slower with four cores than with two. The rest of the city then had six cores and not eight, which we take for the cause. The machine of the failed run was not tried again.

### In the model

Each cell is one run, with the median, the p99 and the slowest backlog in seconds. The costs are as in [the earlier table](#the-order-of-scans).

| Design | 13.5; 0.36; 1.6, for 10 minutes | 15; 0.42; 1.8, for 4 minutes |
| --- | --- | --- |
| By the clock alone | 262; 664; 769 | 316; 396; 400 |
| She keeps her place, and the replica is as before | 205; 713; over 768 | |
| The replica takes any block of the last 128 s as late, and remembers no place | 264; 655; over 931 | 266; 570; over 621 |
| Both date her blocks from when she joined, and the earliest goes first | 349; 428; 431 | 284; 312; 318 |
| The same, and nobody near a departure is ever put off | 269; 321; 325 | 248; 283; 285 |
| The replica dates a block from her last, and she may wait 28 s | 251; 728; 776 | 257; 403; 515 |
| The same with 55 s | 227; 308; 425 | 236; 303; 325 |
| With 58 s, and every other job to the fullest block | 216; 512; 584 | 226; 369; 397 |
| With 55 s, and a block counts as late by a step for each phone at most | 226; 482; 756 | 233; 397; 431 |
| **The same with eight steps more** | 227; 311; 572 | 235; 314; 414 |

The limit in the last row costs the slowest phones time. Without it, strangers who lag on purpose would go before a whole crowd.
Dating from her joining is fragile: where phone and replica differ by a second, her last block looks a turn late, and is prepared for her alone. Gathering late fetches for 0.4 or 1 s gained little.

With costs of 11; 0.30; 1.6 and links from 2 Mbit/s, the change makes no difference: 196; 204; 212 before, and 199; 207; 213 after. From 1 Mbit/s it gives 222; 272; 420 for 199; 393; 567.
With such links and the costs of the first column it is worse: 238; 765; over 865 for 208; 728; 884.

**Wrong guesses.** We blamed the queue at the door, and the front's rule that calls a late fetch Full. The old code met the gate with both, and that rule only renames a fetch that is ending anyway.
We also took the 131,319 refusals for a symptom. Runs that meet the gate have over 40,000, since a fetch that is far from its departure is put off by design.

## Followings that start again and again

Only two pages kept their matrices, and a following may start four back. So a stranger could keep cores preparing old pages, and backlogs waited for all such work.
Now an older page that was asked for keeps its matrix until the next page comes, and backlogs wait only for pages that have just come. Each start still costs up to four pages' products, within the front's limit on requests.

## What is open

- A scan slows in proportion only until it is 55 s behind. Then newcomers are put off and phones lose turns again. Longer waits did better in the model, but a phone must also get away from a pair that withholds her pages.
- A dozer leaves a pair that is 3.7 s late with recent pages. When all doze, under 1% of wakings take that long.
- A phone that lacks over 40 pages can wait most of a turn during a crowd, though her scan is short. One that reads oldest first can need two turns.
- Strangers with many networks can ask for many old blocks that depart together. Those who lag on purpose can keep a crowd 27 s behind, and 3 s more for each further subscription at their blocks. One scan in 16 goes by the fronts' turns. No test plays a flood of them.
- One network may begin 16 different scans every 3 s at a front. That has not been measured with most phones behind one carrier.
