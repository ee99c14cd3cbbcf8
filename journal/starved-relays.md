# Relays that are short of processor time

[slow-leaders.md](slow-leaders.md) has what came after this, and today's figures.

## The problem

Relays with two thirds of the processor time that they needed published almost nothing, and used all of that time doing so.

`benches/starved.py` replays a slice of the city: 6 relays, 32 buckets, 300 agents and 3,000 phones with `light-reads`. It measures what each relay takes, and then gives it a share of that as a cgroup's quota, in periods of 100 ms.
A quota favours no design, since it counts every thread alike. Each relay is on one core, so nice values still decide who gets its share. A share is of what **that build** needs, so a cheaper build gets less time.
Every alert is checked. Leaders are sampled each second, and a needless election counts twice if the first replica takes its shard back.

## What fed on itself

| Cause | How we knew | Cure |
| --- | --- | --- |
| Heartbeats waited in one socket behind 300 offers | By reading, and links timed out | The socket is emptied first. Relays' packets are served at once, and agents' links 16 at a time |
| Every timeout took slow for dead, and a leader began every round | The simulation | A relay measures its lag and tells its peers in each message's header. Rounds are skipped |
| When a shard stalled, every agent showed its receipt, and the mesh's thread verified each | Curve arithmetic led that thread's profile, and its log showed gaps of up to 16 s | A page is verified once |
| Agents asked other replicas for receipts, and replicas sent them away | By reading | Both wait longer while most replicas are slow |
| Agents took a slow relay for a thin link | Offers shrank to 10 bytes | A slow relay says "overloaded" and not "late", and its queue does not count |
| quinn probed a slow relay for each message | 921 datagrams a second with a third of the pages, against 1,404 with all | An agent holds quinn's timers back by the relay's stretch |
| Replicas of a quiet shard signed words to all 47 relays | By reading | At the light pace only fellow replicas get them |
| Phones' threads had the mesh's priority | They took over a third of the quota in a stall | All start at nice 10 |

## Each step

These are single runs of 32 s on a busy machine, each share following the one before. They differ by more than some steps gain, so most changes have no figure of their own.

| Build | Pages at 68%; at 50% | New leaders |
| --- | --- | --- |
| 0.7.0 | 14%; 9% | 13; 10 |
| The order of service for packets, the stretch, and skipped rounds | 41%; 4% | 5; 13 |
| And one check of a shown receipt, agents' timers in the queue, fewer words, and nice 10 | 67%; 18% | 6; 11 |
| The same with 6 phones | 74%; 30% | 3; 11 |
| And held probes, fewer numbers for agents, no scrubbing, and 12 s before a slow leader hands over | 59%; 26% | 3; 7 |

In the simulation of rounds, relays with 73% and 36% of what 0.7.0 needed publish 100% and 50% of their rounds with no election. They had published 5% and none.

## Against 0.7.0

Each build ran three times, alternately, on 32 cores of an AMD EPYC that ran nothing else. Eight slices ran at once, on four cores each. The quota lasted 48 s, and every alert was right.
A star marks a build that also had `experiments/starved-relays/busy-thread.patch`.

| Share | Target | 0.7.0: pages; new leaders | Now: pages; new leaders | Full pace after relief, now |
| --- | --- | --- | --- | --- |
| 85% * | 75% | 20, 100, 99%; 22, 0, 9 | 100, 100, 100%; none | At once |
| 68% | 60% | 14, 17, 10%; 20, 10, 12 | 70, 100, 51%; 2, 0, 4 | 0 to 4 s |
| 50% | 40% | 4, 1, 3%; 6, 5, 8 | 20, 26, 11%; 10, 8, 11 | 4 to 8 s |
| 35% * | | None; 8, 10, 9 | 4, 4, 3%; 17, 9, 9 | 2 to 20 s |
| One relay at 30% * | | 100%; 2 each | 97%; 4, 6, 8 | At once |

**The target is met at 85%, in two runs of three at 68%, and not at 50%. There are still needless elections,** whose cause we have not traced.
At 50% a relay has about 0.043 core, and work that makes no page still takes much of that. Phones also dialled 500 to 2,000 times a second in an earlier run.

Two things are worse than in 0.7.0:

- Starved relays now save alerts that they are slow to serve. At 68% and 50%, 0 to 18 of about 275 were shown over 10 s after their saving, the worst after 32 s. With the patch it was up to 30. 0.7.0 saved almost none until the relief, so none was late.
  From the send, the p99 is no longer than it was. We suspect the phones' threads' low priority, and have not run a build without it since.
- One starved relay costs more: a p99 of 9.5 to 12.5 s, against 4.9 to 6.3. Its shard used to elect another leader at once, and now keeps it for 12 s.

The patch has replicas stretch their waits while the mesh's thread is busy, before it has measured its lag. We expected that to end the elections at a shortage's start.
It gave 87, 57 and 42% with 0, 5 and 5 new leaders at 68%, and 19, 19 and 20% with 8, 7 and 4 at 50%. That is within the spread, so it was not taken.

## Wrong guesses

- We expected the order of service and the stretch to be enough, as they were in the simulation. It has no signatures, probes or phones, and the first real run was no better at 50%.
- A leader first began no round until the last had its certificate. That left it idle in every second round: 54% in the simulation, against 100% with one round allowed to overlap.
- A slow leader first handed over as soon as a majority had no stretch. When all run short together, whoever notices first then gives its shard away. It now waits 12 s.
- Heartbeats were first put on the wall clock inside the replica's core. That changed every seeded schedule, and two expected failures stopped failing. The core counts as before, and only its caller's ticks are aligned.

## A relay with no phones

The target was half. In the runs above a relay with 6 phones took **0.074 to 0.078 core, against 0.085, 0.086 and 0.106: an eighth less** by the medians. That build had the patch.
Shared heartbeats and sleeping replicas cut the wakes of the replicas' threads from about 300 a second to 122. The profile has no hot spot: a packet costs about 40 µs, spread over the kernel, quinn, the allocator and tokio.

Two thirds of the rest is the mesh's thread, and most of its packets are the agents': an invite, an offer, and three receipts or numbers for each page, each with its acknowledgement. Pings are few while pages flow.
So halving needs fewer messages for each agent, such as numbers only on request. Smaller things are left too: the tree of offers is hashed twice (2%), and the loop's naps take 8%.

## A page's path

On separate machines half the replicas held a page 0.6 s after its offer time. We did not measure its parts. By reading, with round trips of 60 ms and 1% loss, one of 300 offers nearly always loses a packet (about 0.15 s).
The entry of 600 kB is larger than the burst window of 416 KiB and loses packets too (0.18 s). Four more one-way trips bring the commit, the lock and the signatures (0.12 s and three syncs). A larger window would save one round trip at most.
