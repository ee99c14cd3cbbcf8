# Where an agent's CPU goes

## The problem

A replay of the citywide alert runs 300 agents, which need about ten cores, and a smaller machine loses rounds.

All figures are measured on a shared AMD EPYC, on an eighth of the city: 250,000 members, 8 relays, 32 buckets and all
300 organizers. CPU-seconds are from `perf record` over a whole replay. Other load moves them a lot: the wire, whose
work never changed, took from 26 to 44 s.

| Threads | CPU-seconds at first | Of which |
| --- | --- | --- |
| Wire, the same in silence | 44 | Ed25519 verification 14.5, X25519 10.6, kernel 3.6, allocation 2.7, tickets 2.5 |
| Signers | 12 | Curve arithmetic 7.6 |
| Desk | 8 | Kernel 2.4 |

We expected signing to lead. It does only early in a surge, when every lane is real and 14 parcels in 346 win.

## Kept: a hopeless slot gets cover

The lowest slots win, and an agent knows its slots before it offers. So it now judges from its receipts which have a
chance. The edge is the highest slot that won in any batch since two rounds ago, or the lowest that missed if that is
higher. A bulk parcel whose slot is over twice the edge, plus 8, stays on the shelf and need not be signed again. Cover
takes its lane, so the offer's size and time are as before.

- Express parcels always go, and so does a batch's first try and its first after a win.
- A batch is held for at most 8 rounds after its own miss. Otherwise an opener that dropped everything could starve the
  agent's other shards.
- Rounds that failed or ran below the full pace count for nothing, so a pace that rises under a budget finds every parcel.

| Senders | Holding back | Signers, CPU-s | For each CPU-s of the wire | p50 | p99 | Last |
| --- | --- | --- | --- | --- | --- | --- |
| Zipf | No | 12.1, 13.4 | 0.27, 0.39 | 37.6, 37.3 s | 63.7, 63.5 s | 67.2, 67.8 s |
| Zipf | Yes | 5.1, 4.3 | 0.15, 0.17 | 38.3, 38.8 s | 63.6, 63.5 s | 68.1, 67.5 s |
| Equal | No | 12.0 | 0.37 | 36.8 s | 68.8 s | 72.0 s |
| Equal | Yes | 5.3 | 0.18 | 37.3 s | 68.5 s | 72.0 s |

Signing is halved or better, which is about an eighth of the agents' total. The slowest 1% wait no longer, but the
median is about a second later in each pair, and we did not find why. In the model in `odds.rs`, 70% fewer parcels are
offered and the mean wait grows by under 0.01%, with 32 buckets or 256.

The table is for odds pooled over all shards. That showed one thing more to a gatherer and an opener together, who already
see which of an organizer's parcels are real: the slots in which she held back depended on her luck in other shards, and so
hinted that she was sending there too. An eighth of the CPU does not pay for a new leak, so each shard now has odds of its
own. With a shard's five batches there are fewer samples, so the saving is smaller than in the table.

## Not kept

Microseconds, best of many short runs. Compare within a row.

| Idea | Before | After | Verdict |
| --- | --- | --- | --- |
| Verify with AWS-LC | 48 | 44 | Small, and strictness would need checks of our own |
| Keep relays' keys decompressed | 40 | 36 | 2% of an agent, for a second form of every key |
| Fixed-base tables of radix 32, or 64 | 10.9 | 10.7, 12.1 | No gain: the constant-time look-up grows with the table |
| One codegen unit and LTO: verifying | 40 | 39 to 41 | No gain |
| The same: fixed-base multiplication | 10.9 | 9.8 | Under 1% of an agent |

These were only estimated from their parts:

| Idea | Why not |
| --- | --- |
| HPKE put together from its parts | Opening takes 31 µs, and X25519 21 of them. rustls derives the opener's public key again for each parcel, 6.6 µs, and has no way to keep it. Sealing needs both operations. A fifth of opening is not worth a key schedule of our own |
| A table for each relay's key | About 27 µs a signature against 40, but the verification equation would be ours |
| Verifying a receipt's signatures as a batch | It is not strict: a replica could craft a signature that some agents take and others refuse |
| One cache of verified signatures for all agents in a process | It would flatter replays and do nothing for an organizer |

## A starved machine

On one core the slice does not drain, and agents redial. We suspected the redialling. But no link ended until half a
minute into the surge, and the wire was still spending its time on sealing and verifying. The constant work is simply
more than the core can do, so offers come too late to count. A longer backoff would not cure that, and was not tried.

## Merge fields

Trying an alert's fields on 600,000 people was one step of the desk. It now goes a few thousand people to a step, and the step
that accepts the alert tries only those who have not passed, such as someone who enrolled meanwhile. In
`surge --load merged`, the longest that another request waited fell from 1.7 s to 0.12 s. Handing in took 1.7 s before
and 1.9 s after.

That benchmark had never been seen to finish at 600,000 people. It takes five minutes, because 600,000 personal texts
are about 150 rounds of full pages: 300 s, 231 CPU-seconds and 181 MiB. The slowest of 122 lone alerts took 2.5 s.
