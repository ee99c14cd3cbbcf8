# Releases 0.1.0 and 0.2.0 on separate machines

[A later entry](separate-machines.md) has the runs at the light pace.

## The question

Figures from loopback hide three things: a 1.2 MB batch has to cross a slow-starting connection inside the round, a power cut loses
unsynced writes, and many phones fail over together. Every run here is the whole city: 600,200 notifications, 48 relays and 300 agents, on
virtual machines (AMD EPYC) whose speeds vary. Each was judged by `lantern check --replay`. All figures are measured, one run each.

## Release 0.1.0, one relay to a machine

Four sites 30 to 80 ms apart, with the agents on 5 more machines and 102,000 live phones on 17.

| Run | p50 | p99 | Lone p99 | Longest from saved to shown | Rounds lost |
| --- | --- | --- | --- | --- | --- |
| Healthy | 42.0 s | 68.7 s | 2.9 s | 0.4 s | 0 of 2,040 |
| Five relays lose power from 25 s to 60 s | 42.9 s | 69.8 s | 3.3 s | 3.0 s | 11 |
| A third of the phones reconnect at 20 s | 41.9 s | 68.9 s | 3.3 s | 5.1 s | 0 |
| ε = 1, and five relays lose power from 21 s to 56 s | 57.8 s | 101.2 s | 5.1 s | 5.8 s | |

- We expected the delays to cost rounds. None was lost. They added half a second to a lone alert and nothing to the surge (p99 68.7 s),
  whose wait is bytes.
- Five power cuts cost 11 rounds of 2,040 (p99 69.8 s), so the fallback gatherer did its job.
- The run at ε = 1 **failed** "ends saved or refused", with 4,182 pending, and we suspected the pace. All were in one shard: the five relays we had
  picked included three of its replicas. It came back by itself, and was draining at the full pace when the run's fixed 105 s ended.
- A run with light reads was interrupted while phones were still fetching, and left no record. A smaller one lost half of its record in collection;
  the other half had a p99 of 192 s, with half of its notifications past the 10 s.
  Since then a part logs what it waits for, and writes its record even when it is stopped.

## Release 0.2.0, with a shard stopped

Every run repeats the fault that failed: relays 0, 3, 9, 28 and 42 lose power from 21 s to 58 s. Shard 0 loses three replicas and stops, and six more
lose two. The lengths were fixed beforehand. At ε = 0, 68 s of work and 38 s stopped make 106 s, so we ran 150. At ε = 1 the pace takes up to 36 s
more to rise, so we ran 200, as we did with a stated uplink, which may lower the pace by a quarter.

Only 22 two-core machines could be had for the relays, so each held up to three, and never two of one shard. The five that lost power had one each. They were in
two sites 60 ms apart. The agents ran on two more machines, and 24,000 live phones on three, 30 and 80 ms from those sites. Waits are in seconds, and for
light reads they are the live phones'.

| ε, reads | Commit | Seed | p50 | p99 | Lone p99 | Longest from saved to shown | Past the 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0, whole | e29715a | 6481154 | 24.5 | 70.0 | 20.3 | 3.1 | 0 of 24,383 |
| 1, whole | e29715a | 15791016 | 32.5 | 77.6 | 28.5 | 5.0 | 0 of 24,361 |
| 0, light | edadb28 | 59692 | 29.5 | 73.4 | 7.2 | 37.9 | **124** of 24,304 |
| 1, light | edadb28 | 16702279 | 35.7 | 80.3 | 34.6 | 54.2 | **170** of 24,357 |
| 0, whole, `--uplink-mbit 12` | edadb28 | 4525868 | 25.4 | 81.0 | 24.9 | 25.5 | **358** of 24,343 |
| The same, after a fix | 0d5c34d | 4525868 | 25.2 | 81.1 | 9.0 | 9.3 | 0 of 24,343 |
| 0, whole | 0d5c34d | 10016473 | 24.0 | 69.4 | 3.0 | 3.1 | 0 of 24,299 |

In all of them, every notification was saved and shown once, and the logs agreed. The lone p99 depends on whether three of the 200 probes went into the
stopped shard: in the first two runs no other took over 5 s. The last notification came at 111 to 117 s, so 105 s had simply been too short.

Three runs came before the code was final.

| ε, reads | Commit | Seed | Machines and faults | p50 | p99 | Lone p99 | Longest | Past the 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, whole | 893279a | 710231 | 10 for relays; the same five, for 35 s | 45.9 | 87.5 | 6.5 | 5.1 | 0 |
| 0, light | b3d0dfa | 552908 | The same | 48.6 | 90.3 | 10.7 | 35.1 | **252** of 24,371 |
| 0, whole | aeae186 | 1324047 | 22; two relays wiped, two paused, three without power and three cut off, for 15 s each | 24.6 | 66.1 | 3.0 | 3.0 | 0 |

### Light reads

In the final run at ε = 0, 137 notifications took over 10 s, counting those that the stopped shard excuses.

| The member had | Dead replicas | Late | Longest |
| --- | --- | --- | --- |
| Several alerts | Any | 52 of 398 | 38 s |
| One alert | None | 26 of 15,433 | 14 s |
| One alert | One to three | 59 of 8,473 | 12 s |

That fits [a fixed rate of fetches](light-reads.md): the long waits are queues at members with many organizers, and the rest are about one tick over. Light phones
used 465 to 485 wire bytes a second, or 40 to 42 MB a day, with the failovers.

The earlier run had about 55 misses that we could not at first explain, with one alert and no dead replica. They were in three shards. Dealing relays to nine machines in
turn had put four or five replicas of each on one two-core machine, since a shard's replicas are 9 or 10 apart. Give a machine neighbours instead.

### A stated uplink, with dead relays that are neighbours

Each relay was told of 12 Mbit/s for its 500 phones, which is their share of a gigabit. The links themselves were not limited. On edadb28, all that were late were in shards with a
dead replica, most of them in shards with two. Nearly all those shards had relay 19 or 38, which had lost peers in all five of theirs and held the stopped one. Their shards' pace
fell for a round, climbed back, and reached its floor only 18 s after the cut. Columns in each round of shard 19, from 22 s:

    13 12 8 10 11 12 13 13 13 13 8 7 6 7 6 7 6 7

We guessed that phones which are turned away hold no stream, so that the relay finds room again. The cause was elsewhere: the stopped shard's phones came back to its
two survivors every second, and the share of the pace did not count their handshakes. With that
fixed, the same seed and faults kept the 10 s, by 0.7 s. In both runs on 0d5c34d, three relays had moved to one of the agents' machines.

## Lone alerts on a starved machine

With 0.1.0, two of three runs of the whole city on one machine, whose host took back up to a fifth of its CPU, gave lone alerts a p99 of 14 and 26 s, against
2.3 s in the third. The surge's p99 did not move. Three hundred agents there shared one low-priority pool of signers, and raising its priority shows a surge in the
timing of offers. [express.md](express.md) has what was done about it. [One later run](checker.md#the-citywide-alert-on-one-machine) on a full machine was still far worse.

## Not measured

- **Packets of 1,500 bytes.** Every run had up to 60,000, so slow start at the usual size is untested. Three tries to get such machines failed.
- **41,667 connections on one relay.** These machines too have a hard limit of 20,000 open files.
- **Links that are really limited,** on separate machines.
