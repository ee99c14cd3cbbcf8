# Light reads

## The problem

Whole reads cost about 240 MB a day. The target was 40 MB (aim: 20), with an ordinary alert within 10 s
of being saved, and no single replica learning anything.

The first design, released in 0.1.0, fetched one column every 9 s over plain HTTP. It met the bytes, at 37 MB. But in a
citywide surge half of all alerts came over 10 s after being saved, and p99 from the send was 193 s where whole reads had 68 s.

## Why it was late

We had blamed the faults of the run that showed it. A run without faults gave the same 193 s. There were two causes, which
we separated by changing one at a time. Measured once each, on an eighth of the city with the full load in each bucket, under
0.1.0's order of service. "Late" is over 10 s after the save, among live phones that were sent one alert.

| Phone | Live phones | Late | Saved to shown, p99 | From the send, p99 |
| --- | --- | --- | --- | --- |
| 0.1.0 | 4,000 | 49% | 138 s | 193 s |
| 0.1.0 with a tick of 4.7 s, which takes 50 MB | 1,000 | 21% | 83 s | 141 s |
| Finds the text from the digests, tick of 9 s | 1,000 | 38% | 18 s | 83 s |
| Both: the product | 2,000 | 0.25% | 9.5 s | 76 s |

**The tail was a search.** Every column of a large alert is marked with its group key, so a phone that lacked the text fetched
other members' records, oldest first, until it met it. We expected to need a separate mark for text, and so a new format. None was needed:
unless ten records fill the slots, the first segment's header lies inside the 32 bytes of the digest, and says whether there is data.

**The half was arithmetic.** An alert to many is a record in one column and a text in another, and the text's key is in the record.
That is two fetches, one after the other, so a tick cannot be longer than about 4.7 s. A shorter tick also leaves room for a replica to fail.

## Twice the fetches in the same bytes

40 MB a day is 463 bytes a second. Digests take 218, and their format is what old phones and the page's head depend on. Two blocks every
4.7 s take 185. That leaves 60, or 280 bytes a tick, where 0.1.0 spent about 1,000. Calculated for 13 columns a page:

| Bytes a tick | 0.1.0 | Now | How |
| --- | --- | --- | --- |
| Two blocks: 370 of column and 64 of path | 868 | 868 | |
| HTTP, TLS and the queries' fields | 552 | 138 | Binary frames. The seeded query does not depend on the choice, so it rides with the digests, and each seed is the hash of the last |
| Certificate and run header | 243 | 14 | One every 48 pages |
| Subset | 205 | 116 | A reach of 71 pages, not 126. That is 29 fetches, as before 28 |

Measured: 455 to 462 bytes a second, or 39.6 MB a day, for 400 phones over five calm minutes with the reach full. Each change of replica
adds two handshakes. At ε = 1 two runs of two minutes took 293 and 341 bytes a second, or 25 and 29 MB, where 0.1.0 was calculated at 18.
The aim of 20 MB is out of reach at ε = 0, since digests alone take 19.

Dropping most certificates looked like the risky step. But a query already named the last head, and an honest partner answers only for
a certified page. So the trust is that of the privacy: one of two replicas is honest. It took three more rules.

- Nothing moves until the partner has answered. Otherwise a source could invent 32 pages and push a wanted column out of reach.
- The source checks the phone's branch too. A bare run does not name its chain, so an honest source on another branch would have let
  a lying partner make an answer that verifies only for columns from before the fork.
- A source may send only three pages more than the fetches were asked for, or it could starve a backlog.

Set aside on paper:

| Option | Why not |
| --- | --- |
| Keep HTTP, and merge two of the three exchanges | A tick of 5.8 s, so a quarter of two-column alerts are late. |
| Two fetches in a row every 9.4 s | Saves 4% of the bytes, and leaves no time for a failure. |
| One seeded sum for two partners: three blocks for two columns | A third connection, which is 125,000 on a relay. |
| Seeded sums fetched ahead, at the mean rate of real alerts | A sum must cover the newest page. And cover fetches could not be verified, so a reaction to a wrong one would be a leak. |
| One replica merges both answers | Saves 8 MB, but needs traffic between relays for each fetch. The next thing to try. |
| Distributed point functions ([description](https://docs.bitcoinpir.org/dpf/)) | Keys as long as our subset at this size, both of which depend on the choice. |
| Tags of 12 bits | A member with 25 organizers would have several false matches a tick. |
| A hash for each column in the digest, and no paths | 8 MB to save 2. |
| 32-byte Merkle nodes | 2.4 MB. They are halved instead, and salted to put collisions out of reach. |

## What is still late

The k-th column that a phone needs at once comes within k × 4.7 s and a little. A silent replica adds 2 s, and a stale one up to 3 s. So 10 s holds
for one column and a failure, or two and none. The bytes buy no more: a tick of 3 s would take about 52 MB.

Measured once each on the same slice, on a shared and often overloaded machine. Waits are from the send, for live phones.

| Load | p50 | p99 | Lone p99 | Saved to shown, p99 | Late, of those sent one alert |
| --- | --- | --- | --- | --- | --- |
| Citywide, whole reads | 23 s | 64 s | 2.1 s | 0.02 s | 0 |
| Citywide | 28 s | 70 s | 6.5 s | 9.9 s | 4 of 1,963 |
| Citywide, two relays cut off and then one killed | 29 s | 71 s | 8.3 s | 10.4 s | 10 of 1,969 |
| Those faults in 0.1.0's order of service | 45 s | 77 s | 7.7 s | 9.8 s | 3 of 1,968 |
| Those faults again, on a machine so starved that 59 of 376 rounds were lost | 30 s | 85 s | 24 s | 10.8 s | 21 of 1,963 |
| 300 lone alerts, while six relays in turn are paused, killed or cut off | 3.6 s | 6.9 s | 6.9 s | 5.2 s | 0; the longest 6.7 s |
| ε = 1, citywide | 38 s | 80 s | 6.7 s | 9.6 s | 3 of 1,963 |
| ε = 1, 300 lone alerts | 3.6 s | 6.5 s | 6.5 s | 4.8 s | 0 |

- **Matches by chance** take a tick in 180 for each organizer. In simulation that made 39 of 10,000 two-column alerts late, and none of 10,000 lone ones.
- **Members with 25 organizers** get 1% of the citywide alert, and waited up to 57 s after the save.
- **`lantern check faults --reads light` still fails the 10 s**: 12 of 329 were late, the worst by 23 s. Earlier versions, at load
  averages of 270 and 700 on 32 cores, missed 47 of 358 and 59 of 324. Its phones get
  about three alerts a minute, and some have 1,500 bytes, which is five or six fetches. The record does not say which miss had which
  cause. In the earliest run lone alerts waited up to 34 s behind alerts to many, so a tag in the first slot now goes before texts.
- **A split text** was one cause. An organizer with several alerts waiting cut a text to fill a column's gap. With nine waiting, a 280-byte text
  that does not compress then took three fetches in 36 of 150 trials. Only a text for one member of the bucket is split now, which makes two.
  In the packing model, under ticket format 1, that cost the citywide alert nothing and took a trickle of small sends from 69 rounds to 72.
- **A stalled shard** made phones change replica 93 times a minute in simulation, and a real run's bytes rose to 3,000 a second. They now wait
  2 s from the third replica on.

## Bursts cannot be unbounded

The plan was to keep every column reachable, by adding to each query an old stretch of pages on a public
schedule. It fails by counting. If queries cover D pages and n new pages come for each, a page is
covered D / n times on average in its whole life, under any schedule. Capacity for a burst is therefore
bought only with bytes and relay CPU, and a wider query for those who need one would name them.

So a phone that overflows says so, holds its cursor and its secrets, and
leaves the choice of a whole read to the member. The same reasoning sets the stored cursor: it trails
by a fixed distance, because resuming from the first unfetched column would reveal that column.

## An opener that repeats a column

An opener could copy one column's digest over other bodies until its recipient overflowed. She then lost alerts, or showed herself by a whole read.

| Option | Verdict |
| --- | --- |
| The phone skips a repeated digest | A false copy hides the true one, which the agent counts as saved. |
| Replicas refuse a page that repeats a salt | They would need the recent salts before they acknowledge, honest openers would have to filter organizers' repeats, and it works only once relays are upgraded. |
| Every phone reads the later copies in the open | Chosen. A tag holds only under its salt, so a copy is plain to everyone, and the reaction can be public. |

The price is that a liar can raise a bucket's light readers to about the bytes of whole reads. Review then found that a copy from before the
reach is no repeat, so replaying a busy member's columns from earlier in the day still caused a burst. The phone now remembers for the day the salts of
columns whose record opened. It does not store them, so after a restart each replayed column costs one fetch again.

## Two leaks found in review

- With two certified branches, an honest partner on the other branch made the answer right exactly
  when the chosen column was older than the fork. The retry told the lying replica which. The argument
  that "any error fails for every choice" had assumed one chain. Queries now name their last head.
- `run --once` hung up when nothing more was wanted, so its length counted the hits. It is refused.

## A faster pace for a federation of light readers

Measured once each on the same slice, with 1,500 live phones. The runs are too short to fill a query's reach, so the bytes
are under the steady rate.

| Workload | Pace | Tick, columns | p50 | p99 | Wire bytes a second |
| --- | --- | --- | --- | --- | --- |
| Citywide | 40 | 4.7 s, 1 | 13 s | 45 s | 898 |
| Citywide | 40 | 4.7 s, 2 | 14 s | 29 s | 1,163 |
| Citywide | 40 | 3 s, 2 | 11 s | 25 s | 1,432 |
| Personal texts | 26 | 4.7 s, 1 | 54 s | 108 s | 671 |

The guess was that the pace alone would do it. It sets the median, but the tail is members who get
several alerts, and only more fetches help them. 0.1.0 needed a pace of 64 with two columns every 4 s for 28 s, and 30 for 107 s.

## The relay's CPU

Measured with `cargo bench -p lantern-serve --bench light_readers`, three passes each, on a machine with a load average of 80 to 120 on 32 cores.
Cores are the CPU for a tick, scaled to 41,667 phones. Its clients wait for their answers, so a pass reaches about 90% of that rate.

| Version | µs a tick | Cores |
| --- | --- | --- |
| 0.1.0: three HTTP exchanges every 9 s | 303 to 323 | 1.4 to 1.5 |
| Two frames every 4.7 s, each answered as it comes | 185 to 207 | 1.6 to 1.8 |
| Buckets take turns of 2 ms | 133 to 144 | 1.2 to 1.3 |
| And one pass for a turn's queries: the product | 123 to 128 | 1.1 |
| The product at a pace of 26 | 139 to 145 | 1.2 to 1.3 |
| The product at a pace of 40, with 2 columns | 173 to 177 | 1.5 to 1.6 |
| 0.1.0 at the pace that gave it the same wait | 873 to 984, at a fifth of the rate | 9 to 10 |

The figures move with the machine. Other passes gave the product 1.0 to 1.3 cores against 1.2 to 1.9 for 0.1.0, and up to 1.9 at a pace of 40.

We thought that the XOR was the cost. Answered as they come, queries stream the blocks from memory and it is half. In one pass it is a sixth, and the
rest is sockets, TLS and waking tasks. Shared tables of the sums of four blocks (experiments/light-sums) therefore have little left to gain, and lose badly
on a quiet relay. The least µs a query, for the XOR alone:

| Pace, queries in a turn | Each alone, back to back | One pass | Tables |
| --- | --- | --- | --- |
| 13, 1 | 7.4 | 6.7 | 47 |
| 13, 42: a full share | 4.7 | 4.0 | 3.4 |
| 48, 8 | 55 | 47 | 61 |
| 48, 42 | 28 | 19 | 18 |

A light reader holds two connections, whose memory was not measured.
