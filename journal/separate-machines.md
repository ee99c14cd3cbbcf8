# The citywide alert on separate machines

## The question

Every figure so far came from loopback. Three things could differ on a real network: a 1.2 MB batch has to cross a slow-starting
connection inside the round, a power cut loses unsynced writes, and 100,000 phones fail over together. The figures are in
[performance.md](../docs/performance.md#on-separate-machines).

## What we expected, and what happened

- We expected delays of 30 to 80 ms to cost rounds. None was lost. They added half a second to a lone alert and nothing to the
  surge, whose wait is bytes. The links carried 60,000-byte packets, so slow start at 1,500 is still untested.
- Five power cuts cost 11 rounds of 2,040, so the fallback gatherer did its job.
- The run at ε = 1 ended with 4,182 notifications pending, and we suspected the pace. All were in one shard: the five relays we had
  picked included three of its replicas. It published nothing for 19 rounds, came back by itself, and was draining at the full
  pace when the run's fixed 105 s ended. `lantern check --replay` rightly fails that run on "ends saved or refused". It was not repeated.

## Light reads, which we failed to measure whole

The full-size run was stopped by hand 85 s after its end, while phones were still fetching, and left no record. A second, on an eighth
of the city with two relays cut off and one losing power, lost one of its two phone records in collection. The other half's 2,000 phones
showed all 2,013 of their notifications, with a p99 of 192 s from the send. Half were shown more than 10 s after being saved, and the
slowest after 223 s. The same load and similar faults on one machine then ran to the end: all 75,100 shown once, p99 193 s.

We guessed that every column of a large alert is marked with the same group key, so that a phone which waits for the text fetches
other members' records one at a time. That was right, and the faults had no part in it: [light-reads.md](light-reads.md#why-it-was-late).

## Lone alerts on a starved machine

In two of three runs of the whole city on one machine whose host took back up to a fifth of its CPU, lone alerts had a p99 of 14 and 26 s,
against 2.3 s in the third. The surge's p99 did not move. [express.md](express.md) has the causes and what was done.
