# Where a relay's processor time goes, and what happens when it runs out

## The problem

A relay with almost no phones took 0.26 core, where release 0.3.0 took 0.14. With loss, the whole city on one 32-core machine lost over a fifth of its rounds and had a p99 of over 100 s.
We had inferred that the machine was full ([full-city.md](full-city.md)).

Figures are from `benches/profile.py` on a lent machine with 8 virtual cores of an AMD EPYC. The same run moved by a fifth from one quarter of an hour to the next, so **each pair ran at the same time, side by side**, once.
A *slice* here is 6 relays, 32 buckets and all 300 agents.

## The floor

| For each relay, in ms a second | At first | Floor | How the floor is reckoned |
| --- | --- | --- | --- |
| Packets: kernel, quinn, links, TLS, tokio and their allocation | About 185 | 25 | 9,000 packets a second in and out, at an assumed 3 µs |
| The committees' arithmetic | About 60 | 10 | Four seats a round: 10 MB of masks and 48 MB of AND and XOR for each, and SHA-256 over what is sent |
| Five replicas | 26 | 4 | Their signatures |
| Following 43 shards | 26 | 6 | One equation for each shard's round |

So the floor is near 0.05 core, and three quarters of what lies above it is per packet. That part has no hot spot: no function of it has 3%. A packet costs about 20 µs, and we think
that is because each of 400 links is cold in the cache when its turn comes. The machine has no counters to prove that with.

We had suspected the follower's loop, which rebuilt its findings for all shards at every message. It was under 2% of a relay.

## Each change

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Masks drawn 256 at a time with no branch, bits drawn as bits, and packing with constant shifts | The committee's benchmark takes a third less | Yes |
| The page's product, four columns at a time | None. A column's last 12 bytes went one by one | No |
| The same in strips whose sums stay in registers | From 13% of that benchmark to 5% | Yes |
| The event loop parks at most every 3 ms | 7% of the main thread, and a third of the sleeps | Yes |
| The same at 6 ms | 13% | No. With the 12 ms that an acknowledgement may wait, links would take it for a queue of 15 ms |
| A round's certificates in one equation | The follower's signatures, from 13 to 8.5 ms a second with 48 relays. These two runs were not side by side | Yes |
| Announcements to followers as notes, and findings updated by shard | Within the noise | Yes. It spares about 100 acknowledgements a second |
| The lossy network on a 2 ms tick | 23% of its threads | Yes |
| Link-time optimization with one codegen unit | 12% of a relay and 11% of the agents. A build takes about 25 minutes of processor time | In the `dist` profile, which the relay's package uses |
| Thin link-time optimization | Not timed, since its build took as long | No |
| mimalloc's huge pages | 3% of a relay and 9% of the agents, for 33 MiB more in each relay and 80% more in the agents | No |
| mimalloc without them | We could not tell it from glibc's, and a relay took about 25 MiB more | No |

With the notes that links gained at the same time, and without link-time optimization or the strips, a relay of the slice on loopback went from 0.249 to 0.197 core.

**Memory** grew because every relay now keeps the last 160 pages of every bucket, which is 1.2 MB more each round until it is 190 MB. Of the 427 MiB with 12,500 phones, that and the
65 of release 0.3.0 leave 15 KB a phone. We changed nothing there.

Worked out and not built: sleeping through a quiet replica's ticks (about 4 ms a second), Raft's heartbeats as notes (4), and one piece fewer between helpers (7% of the mesh's bytes, for another kind of message).

## The lossy city

A quarter of the city on 8 cores showed the fault: a p99 of 91 s, with 17% of rounds lost. An eighth on the same cores took 45.4 s and lost none, so it was a matter of load. Shards are spread
over the round, so it was not bursts. It had three causes.

1. **The emulated network was the first thing to starve.** Its one thread for every four cores got the same fair share as each relay, and needed more. Packets then waited in its queue, where no sender is slowed by them,
   and round trips of 60 ms became 800. Loopback has no such thread, which is why only `--lossy` collapsed. We proved it by changing nothing but that thread's niceness:

   | Rounds whose committee finished, on 2 cores | As it was | The network's thread first |
   | --- | --- | --- |
   | 6 relays | 29% | 68% |
   | 9 relays | 18% | 53% |
   | 9 relays on loopback, which costs less | 98% | |

2. **A late receipt made agents send their bundles again**, which is below.
3. **The programs took too much**, which is above.

With all three mended the quarter takes 45.3 s and loses no round, and 0.02% of packets are over 10 ms late, against 18%.

## Slowing down

With the network first, nine relays on two cores, 43 rounds, one run each. Runs differ by about 8 points.

| The throttle | Finished | Begun and lost | Times a replica passed a leader over |
| --- | --- | --- | --- |
| As it was: cuts of two fifths | 53% | 2% | 25 |
| No doubling for 40 rounds after one has failed, in four variants | 32 to 47% | 0 to 3% | 20 to 36 |
| Cuts of a fifth | 49% | 7% | 32 |
| And a leader waits for its crawling committee | 55% | 8% | 8 |
| And that committee has until T + 3R | 58% | None | 8 |

We expected most from the second row, since the traces show the rate doubling into a collapse, and the simulation gained 6 to 11 points from it. On real processes it only kept the rate low. A variant that also cut the rate
while committees were merely slow sank to the floor and stayed there, as it would on any slow network.

We took the last row, but only until T + 2½R. Replicas already take a round until then, and any later would lengthen the time for which a leader can hold back a revoked laptop's alert.
In the simulation, relays with 73% and 36% of the time that they need now publish 69% and 28% of their rounds, against 47% and 22%.
With every change here and in the links, nine relays on two cores published 95% and 99% of their rounds, beside a run of the first build that published 45%. The host was quieter then than for the tables above.

The price is that a helper that dawdles costs more. In a review's simulation of 30 rounds, the worst shard of 6 relays lost 8 to 12, and once 17, where it had lost 6. With 12 relays it lost 3, against 2.

## Rounds that finished and were lost

The whole city still lost 0.3 to 0.6% of its rounds, and so did the quarter on six cores: 3 of 372. We had expected deadlines, or lost notes. All three committees had finished, 3.0 to 3.6 s after the offer time and just after their
shard's next one, and a log takes rounds only in order. Pages now wait for an earlier committee of their shard that has spoken within half a round. One with a dead seat is silent by then, so it holds up nothing.
A seeded test loses the page without this. The real loss is too rare for one run to show the gain. The quarter on only four cores, 95% busy, then lost none of 408 rounds, but its pages were late: a p99 of 60 s, and 12.7 s for the slowest of 25 lone alerts.

## The four seconds on separate machines

The large run's p99 was 1.09 of loopback's. We expected lost rounds, or offers that missed their time. That surge lost no round, and a slice on the lossy network needs the same 23 pages as on loopback:
45.35 s against 44.40, which is the committee's trips and Raft's.

By shard, 39 of the 48 were done in 43 to 48 s and nine in 51 to 54. Each of the nine had one receipt later than T + 1.33 s in its first ten seconds, as did only six of the others. Only in those nine were notifications shown a round or
two before they counted as saved, and only for the organizers who use bundles. An overdue column gets a copy, and making the copy sent its bundles again, even if the receipt came before the copy was offered.
[bundles.md](bundles.md) has the fix. We have not repeated the large run.

Five silent relays still cost a round for each seat that they had. A committee needs all four seats, and a round may have only one committee, so that is the design's floor.

## A replica that never came back

Starved runs pass leaders over, and the checker then found replicas that stayed out of their shard for minutes. Peers ignore a later term from a replica that is passed over, so that it cannot unseat every leader. But one that
had stood in vain, as after a handover, ignored the leader's earlier term in turn. A leader that has led for 30 s now steps down for it. A liar gets two elections a minute from that, and wins neither.
