# How a relay serves subscriptions

## The problem

A city's relay is the front of 45,000 subscriptions and a partner in 135,000. Every 4 s it must work out 180,000 answers and send 85 MB,
within 180 Mbit/s, one core and 2 GiB. Any phone, front or partner may lie.

Figures are from `cargo bench -p lantern-fronts --bench city -- --phones 12000`, on 24 virtual cores of an AMD EPYC that were also compiling
(load 20 to 50). Pages come from memory and the network has no delay. Each figure is of one run.

## The choices

Only the chosen designs were built. The others' numbers are computed.

| Question | Chosen | Set aside |
| --- | --- | --- |
| How a partner learns what to answer | A standing reading, so that it pushes a batch as soon as it has the page | A request for each page costs a round trip |
| How a batch names its answers | A ticket of 4 bytes each, or 1.1 Mbit/s | An agreed order saves that, but needs both sides to agree when each subscription began |
| Who dials | The partner. TLS then proves the front to it, and its send buffer grows with the path | If the front dials, batches leave by an accepted socket, whose buffer is fixed at 128 kB for phones' sake: 1.6 MB/s at 80 ms, against 3 to 12 MB a page |
| Which links | TLS on the public port | On the mesh, batches would queue beside Raft |
| The front's own share | It goes to the relay's own partner over a link in memory, so there is one path for opening, waiting, limits and expiry | A second path would save a copy of 20 MB a page |
| The uplink | A pacer of its own, at up to nine tenths of the link, which the dispatcher counts as mesh | In the dispatcher's classes, light backlog would get a thirty-second beside whole readers' new pages |
| Replacing a partner | All four answer again from the first page that she lacks. The same masks cover the same table | Keeping each partner's answer apart takes four times the memory |
| Requests from one address | They wait, and networks take turns | A limit for each address refuses a carrier's phones after an outage |

The pacer releases frames every 5 ms, which also blurs how long a lone share's sums took. We did not measure what timing is left.

## What it costs

| Subscriptions at each front | Connections | Cores | Mbit/s | Peak MiB | From publishing to checked, p99 |
| --- | --- | --- | --- | --- | --- |
| 45,000 | 12,000 | 0.35 | 170 | 851 | 0.81 s |
| 12,000 | 12,000 | 0.14 | 45 | 297 | 0.30 s |
| 12,000 | 750 | 0.08 | 45 | 210 | 0.19 s |

In the first row, sums take 0.12 core, links and adding up 0.12, writing to phones 0.09 and the pacer 0.02. The wait is the uplink's: 85 MB take 0.76 s at 900 Mbit/s.

The machine allows a process 20,000 files, so 41,667 connections were not run. The last two rows give 5.5 millionths of a core and 8 KiB for each, and so about 0.5 core and 1.1 GiB.
Bits are the relay's own count, with packets' headers. They leave out acknowledgements and the mesh, which must fit in the remaining 10 Mbit/s.

## What failed

- **Opening shares was the bottleneck of a crowd, and not the sums.** One takes about 55 µs, and an answer under 3. With one thread of low priority, a third of the phones took 10.7 s to come back, and new pages' p99 was 6.0 s meanwhile.
  With two threads just below new pages' priority, those were 7.5 s and 1.5 s. The machine was also less busy in the second run, so not all of that is the change.
- **Every partner looked behind.** The front compared a partner's last report with its own pages of now. When pages came faster than reports, it offered no spare partner. It now compares when the report arrives.
- **A stranger could leave seeds at a partner.** She sent rubbish and replaced it at once. The refusal of the rubbish made the front forget the good seed without closing it. The front now closes whatever a partner says it dropped.
- **A slow partner was never named.** Its wait began anew at each answer, so it could fall ten pages behind. The wait now counts from the front's own answer for that page.
