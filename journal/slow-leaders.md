# Slow leaders, and where a starved relay's time goes

This follows [starved-relays.md](starved-relays.md), which left four things open: one starved relay cost more than in 0.7.0, relays with half their time held needless elections, some saved alerts were shown late, and a fault test failed at times.

## Method

`benches/starved.py` ran six relays, 300 agents and 3,000 phones with `light-reads`, on four cores of a virtual Xeon machine that others kept at a load of 150 to 250. Its host took up to a sixth of the time. **Every figure is of one run unless a list is given,** and every alert was right.
Relays are release builds unless a row says otherwise. `experiments/starved-relays/trace.patch` logs each step of a round and of an election, and most causes below were read from such logs.

## A relay could not tell that it was slow

Relays that ran for 150 ms in each second logged that they had enough time again. Lag was measured only on links' timers and on packets that had already been read. After a stall the socket is read first, which puts those timers off, so the stall left no trace.
The task of rounds now looks at the clock every 50 ms, and any longer gap is a wait.

Replicas also woke that task whenever their status changed. A wake from another thread joins the back of tokio's shared queue, behind a task for each receipt, and the task went 2 to 4 s without a look. Its timer is enough, so that wake is gone.

## Who should hand over

The stretch has four steps and needs two spells, so relays that run short together reach it seconds apart. That is why a slow leader used to wait 12 s.
Relays now also report the share of the last 2 s in which they were **behind**. A quota shows in that within a few tenths of a second, on all relays alike. A leader that is behind for half the time, and over four times as much as most peers, hands over.

Our first version handed over at the start of a shared shortage too, since the leader's newest reports were from before it. Only reports that came after it became slow count now, and a replica reports at once when its share doubles.

| One relay at 30% | p99, s | Until saved, p99 |
| --- | --- | --- |
| 0.7.0, here; on a quiet machine | 5.1; 4.9 to 6.3 | 4.2 |
| Before, on a quiet machine | 9.5 to 12.5 | |
| With the handover alone | 6.3 | 4.2 |
| With all changes | 6.8, 6.0 | 4.3, 4.2 |

The starved leader now costs at most one round, but **the p99 is still about a second above that of 0.7.0.** The rest of the tail is phones whose front is the starved relay: they wait up to 4.7 s before they move, as in 0.7.0, and an alert can meet both waits.
The two last runs counted 7 and 5 new leaders, against 3 for 0.7.0 and 1 for the handover alone. They lost no round. Leaders are sampled from each relay's own metrics, which the starved one answers late, so we take most of those for stale samples. We did not trace them.

## The needless elections

| Cause | Cure |
| --- | --- |
| At a shortage's start, a leader missed its majority for 0.7 s before any stretch was measured | A replica that is behind for a quarter of the time waits four times as long |
| The lead then went back to the first replica, which cost another round | Not while the leader is behind |
| An entry took over 6 s to reach a majority, so it was refused as held back, and its leader stepped down. Followers then waited out a stretched lease, for 22 s in all | The leader's report ends the lease. We did not stretch the 6 s, since they limit what a lying leader can do |
| Raft's clock counts ticks, which stand still in stalls, and the stretch slowed it again. With a seventh of the processor an election's wait came to 40 s | While a stretched shard has no leader, or is changing it, the clock counts stalls too |

The fault test with a seventh of the processor showed more, which [its entry](bugs/starved-shard-stalls.md) lists.

## Alerts that were shown late

The suspicion was right. Threads that serve phones had a nice value of 10 to 19, so the mesh made pages faster than they were served, and late phones dialled 200 times a second at each relay.

| At 50% | Pages | New leaders | Shown late | The worst, s |
| --- | --- | --- | --- | --- |
| Before, on a quiet machine | 11 to 26% | 8 to 11 | Up to 18 | 32 |
| The new measure of lag and the handover, in a debug build | 19%, 42% | 10, 0 | 3, 8 | 13, 16 |
| And a lease that a report ends, and a round beside a committed page. Nice 10 | 53% | 2 | 57 of 290 | 30 |
| The same with nice 0 | 46% | 3 | 0 | 5.1 |
| And patience at the start, and no wakes by replicas. **Nice 3** | 42%, 72%, 46% | None | None | 4.5, 9.5, 2.7 |

We took 3 and not 0, so that a crowd of phones still gives way to the log. With 85% and 68%, relays published 99% and 100% of their pages, with no new leader and nothing late. The full pace came back within 2 s in every run of the last row. Those runs were before elections went by the clock.
A share is of what the relay took just before, which the crowded machine inflated at times: the run with 72% had 0.150 core for its whole, and the others 0.12 to 0.13.

## A page's path

`lantern replay --lossy` gave every path a round trip of 40 to 80 ms and 1% loss. The load was the same slice with 20 phones, and disks were in memory. These are milliseconds from the offer time, for 54 pages with entries of 600 kB: the median, and the 90th percentile.

| Step | A window of 416 KiB, in two runs | Of 1,280 KiB |
| --- | --- | --- |
| Nine offers in ten are there | 8, 31; 20, 74 | 6, 21 |
| All are, and the round closes | 122, 172; 145, 202 | 117, 172 |
| Three followers have the entry | 346, 435; 396, 472 | 271, 340 |
| Four have committed and backed it | 389, 484; 447, 534 | 316, 401 |
| Four have locked it | 421, 514; 484, 567 | 351, 431 |
| Four have signed | 453, 545; 519, 603 | 384, 465 |
| **Three hold the page** | **487, 580; 558, 650** | **422, 505** |

The first of those runs was a debug build. The entry needed two windows, and quinn spreads a window over most of a round trip. A window with room for a country's entry took its step from 224 and 251 ms to 154.
But a link that always has that window floods a narrow path: `a_bottleneck_is_filled_and_not_flooded` overflowed 13% of its packets, where it allows 10%. That design is `experiments/starved-relays/wide-window.patch`, and the last column is of it.
The window that we kept starts at 416 KiB, and grows to 1,280 only if the path has not been full for five minutes. It should be as wide after three entries. **We have not timed it.**

Five one-way trips need 150 ms, so 270 are still waiting, nearly all for lost packets. One of 300 offers nearly always loses its last packet, and waits for a timeout (115 ms). The entry loses about five, and waits a round trip for them (70 ms), besides its own sending.
Two designs would remove most of that, and neither was built. A leader could send the columns that it has at the offer time and only the stragglers later, so that the two waits overlap. Or links could carry parity again, which [was removed](plain-quinn.md) for its size.

## A relay with no phones

**The target of half is missed.** With six phones a relay took 0.107 to 0.112 core, against 0.123 to 0.129 for 0.7.0 just afterwards. That is still seven eighths.
The profile has no hot spot, and three fifths of the time is the mesh's thread. A relay has five exchanges with each agent for each page: an invite, an offer, a receipt and two numbers.
Dropping the numbers would not save two fifths of those, since an agent pings a link that has been quiet for 1.5 s. By arithmetic that leaves nearly three exchanges for a page.
So halving needs both numbers on request and rarer pings, and each makes an agent slower to notice a silent relay. We did not make that trade.
