# The agent's start, and what the columns can hold

## The problem

The whole city took 9.3 s for `city-lists`, 20 to 23.5 s for `city-one`, 28.5 s for `city-languages` and 14.5 s for `passed-on`. Nobody knew how much of each was the columns' capacity, and how much the agent's own delay or its packing.

## The limit

A model dealt each workload's recipients into channels at random, and laid out their runs by the product's rules, with the true coded lengths of the texts. It has columns of 204 bytes, a page every 4 s, and an agent that takes no time. Each cell has the p99 and the mean, in seconds.

| Load | As packed before | Most read text first | And lists cut early |
| --- | --- | --- | --- |
| `city-lists` | 8.0; 5.1 | The same | 7.9; 4.0 |
| `city-one` | 18.2; 12.4 | The same | 15.9; 10.7 |
| One sender, with a message of 134 bytes in place of that row's 72 | 19.5; 13.6 | The same | 19.2; 13.0 |
| `city-languages` | 27.0; 11.0 | 23.7; 7.7 | 23.7; 7.7 |

`passed-on` needs one column at each of two hops, so 8 s. A slice of a thirty-second, whose agents are all small, took 8.1 s. So the agents' delay was about 1.3 s of `city-lists`, 2 s or more of `city-one`, 1.5 s of `city-languages` and 6.5 s of `passed-on`.

**Eight languages cannot take 20 s at this width.** Each language in a channel costs its text and 60 bytes for the header and the proof. With the best choice of runs in every channel, and no byte lost between them, 2.2% of the members are still beyond the fifth column. It takes wider columns or smaller channels.

**`city-one` meets its target only by the luck of a short text,** as the third row shows. A channel of 46 needs 690 bytes for its records alone.

## What was changed

| Change | What it gains by itself |
| --- | --- |
| Every pair stays in memory, so a plain alert reads no row | The first page for 600,000 is sealed after 0.7 s, not 3.5. For a follower with 470,000 it took about 6 s, and now 0.7 |
| A channel's recipients are sorted arrays, not a bitmap and a tree | Queueing 600,000 takes about 0.15 s, not 0.2 |
| In each channel, the text with the fewest bytes for each reader goes first | The table above. The main text used to go last. Readers of rare languages now wait longer, but the channels take no more columns in all |
| A list is cut so that few wait for its last column | The table above. It costs a second proof, and no column |
| A list that reaches all whom it names is looked up once | One of two passes, of about 50 ms each for 94,000 ids. Not timed apart |
| A pair that is enrolled in bulk starts at its bucket's floor, as one from a reply does | The daily pass used to write every such row again. In replays that went on through the surge, and took 60% of a core in the largest agent |
| Compaction gives way to a surge, once | Found by reading: it could begin between two pages, and nothing is sealed while it runs |

**The early cut.** A run shows its alert to nobody until its proof is out, so the 45th recipient of a channel kept the other 44 waiting for a page. If the last column has room for a second copy of the text, a first run now ends before it.
Nobody in the list waits longer. It is not done if another alert is queued that could use that room, and those who are left for the second run are drawn at random.

## One agent at full size

Each is a replay of one large agent with 256 buckets, 48 shards and six relays, on four or five cores of an AMD EPYC that nothing else used. **Each figure is one run,** and every notification was right.

| Agent | p99 before; after | Median | Its mean cores | Its peak memory, MiB |
| --- | --- | --- | --- | --- |
| A list of 94,000 from 470,000, as in `city-lists` | 8.37; 8.27 s | 6.17; 4.46 s | 0.57; 0.14 | 289; 376 |
| All of 600,000, with the text of `city-one` | 20.07; 16.11 s | 14.49; 10.76 s | 0.48; 0.23 | 397; 522 |
| A follower with 470,000, as in `passed-on` | 9.64; 5.95 s | 7.50; 4.06 s | 0.42; 0.24 | 360; 475 |

The follower had the desk's alert after about 1.5 s, so a page later is her limit. Each agent now begins to seal 0.2 to 0.3 s after the send, and is from then on far ahead of the shards' turns.
The price is memory: 172 bytes for each person at rest, and up to a third more at the peak.

Sealing a first page costs about 2 µs for each recipient. The least that it could cost is about 1 µs: a dozen blocks of SHA-256 and a key schedule for her, and a thirtieth of a proof. The profile is now led by that hashing and by the curve.

Beside 12 busy neighbours, and under a tenth of a core with 192 MiB, a sender to 100,000 and her silent twin still had no absent column and one size of offer. Those two runs had a development build.

## The whole city

These are single runs of c3e2902b by `benches/targets.sh`, on 32 cores that ran nothing else, with columns of 204 bytes and a page every 4 s. All notifications were right. The figures from before are of earlier days and machines.

| Row | p99 of all, before | Now | Of live phones | The limit | Target |
| --- | --- | --- | --- | --- | --- |
| `city-lists` | 9.3 s | 8.8 s | 8.8 s | 7.9 s | The start adds 0.9 s, and **0.3 s is missed** |
| `city-one` | 20.2 s | 16.2 s | 19.6 s | 15.9 s | **16 s is missed** |
| `city-languages` | 28.5 s | 25.4 s | 25.0 s | 23.7 s | **20 s is missed** |
| `passed-on` | 14.3 s | 7.8 s | 7.3 s | 8 s | 10 s is met |

Three later runs of d3a10e2b took turns with 0.8.0. All 600,400 notifications were right in each. The host kept the machine waiting for 338 core-seconds in the first run of 0.8.0, and for 4 at most in the others.

| `city-lists` | 0.8.0 | Now |
| --- | --- | --- |
| p99 of all, s | 11.51, 9.09, 8.98 | 8.73, 8.82, 8.72 |
| Median, s | 7.77, 6.32, 6.30 | 4.89, 4.90, 4.83 |
| The largest process of agents, MiB | 1,084, 1,128, 1,045 | 1,518, 1,299, 1,310 |

So the p99 gained only 0.3 s, and the median 1.4. The largest agent adds 0.3 s by itself, so the other 0.5 or 0.6 s come with the rest of the load.
The likely cause is that 300 agents share one disk: [a slice](an-eighth-of-the-city.md#where-the-time-goes) took 0.5 s longer with its stores on a disk than in memory. The 400 lone alerts, which the model lacks, also take a page from a channel each.
We did not trace the 1.7 s of `city-languages` over its limit. In `city-one` the live phones include those whose channels the lone alerts passed through, which may be why they are slower. The scaled uplink of `passed-on` is now 279 Mbit/s.

## Wrong guesses, and what was left

- **Queueing shard by shard was not needed.** Sealing already went by the shards' turns, and queueing everyone is a sixth of a second. The delay was the one thread that read the rows, at 6 µs each, which only just kept up with the page clock. With audience keys the signers read the rows themselves, and fought for the store's lock.
- **The second sync was left.** In the slice, 300 agents that share one disk passed an alert on within 0.1 s of the limit. To merge the two syncs, an agent would have to doubt people before it knows that a column could show them anything.
- **The first early cut made the worker write ahead again for every piece,** at 40% of a core. It assumed that a run takes the first people of its channel, and the shuffle broke that. It now goes by how far down her channel the last exposed person is.
- **A cut that makes the slowest wait longer** would bring the third row's p99 near 16 s too, at the cost of a sixth column for the rest. That was not built: it improves the figure and not the tail.
- A merged alert still reads a row for each recipient, on one thread.
- [A start with a long mailing](bugs/slow-start-in-a-mailing.md) is as slow as before. Its cost is in proving the outbox, which none of this touches.

## The scaled uplink of `passed-on`

It was 0.9 to 1.5 Gbit/s, against 0.25 in `city-lists`, and that was the replay's mistake. Each of the 300 following agents reads its bucket's pages whole, at 28 kB/s. That is 1.4 Mbit/s for each of 48 relays, however many phones there are.
The replay charged it to the 4,000 live phones, and multiplied it by about 500. On a slice with 8 relays the same sum gives 8.4 of the 8.9 Mbit/s that were not the mesh's. The replay now counts those reads with the mesh's.
