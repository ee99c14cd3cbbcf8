# Any relay serves any bucket

## The problem, and how we knew

Release 0.3.0 served a bucket only from its five replicas. Its figures came from uplinks that were a twentieth full. We gave the replay
full uplinks and silent relays ([the router](fault-proxy-and-lossy-network.md)) and put that harness on 0.3.0 unchanged. On 12 relays with a
machine each, 48,000 live phones, 118 Mbit/s for each relay and the lossy network, one run each:

| 0.3.0 | p99 | Over 10 s after saving | Longest from saved to shown | Pages with a lowered pace |
| --- | --- | --- | --- | --- |
| One relay silent for 35 s | 55.0 s | 0 | 6.5 s | 2% |
| A third of the phones back from a minute away, and one relay silent | 99.0 s | 6,707 of 48,628 | 81 s | 43% |

## The floor

A page is 4,675 bytes, and 4,961 on the wire. 41,667 phones take 827 Mbit/s of the 985 that a relay uses, and the mesh about 23. That leaves 14%.

| Event | Each survivor, if phones spread evenly | If they go to the dead relay's eight neighbours |
| --- | --- | --- |
| Five of 48 dead | 96% of the room | 126% at the hottest, in the median draw |
| A third dark | 129% | |

So five deaths fit only if the load spreads over all 43, and a dark third never fits. A third of the phones back from a minute away are
owed 10 pages for each phone of the city, which takes 123 s of that 14%, or 4 s for each page that they go back.

## How a follower gets its pages

| Option | Trips when the source is dead | State at the replica | Verdict |
| --- | --- | --- | --- |
| Subscribe to one replica and watch two, as agents do | 1, then none | A subscription for each link and shard | It must be made again after every reset of a link, and a lost one is a silent stall |
| Every replica announces, and the follower always asks | 1, always | None | 60 ms more on every alert |
| **One replica, fixed by ids, pushes. The others announce, and the follower asks when the push is late** | 1 for each page | None | Chosen |

The design had the first. We took the third because the request that covers a dead source is the same one that catches up after a pause
and fills memory after a start, so there is one mechanism and not three. In the follower's test, with 30 ms each way, a page takes 30 ms from a live
source, 290 ms the first time that it is silent, and 90 ms after that. All four other replicas announce, and not two: it costs 107 small messages a second, and with two
dead a follower still hears from a majority. That is what lets a tick mean something. A follower ticks only while a majority of the replicas have said that it lacks nothing, so a
relay that is cut off from the mesh falls silent, and its phones leave.

**Filling memory.** 160 pages of every bucket are 190 MB. Fetched at once by five returning relays, that would be mesh traffic, which goes ahead of phones: 0.2 s of each
survivor's gigabit, and half a minute of a small federation's link. A follower takes two older pages for each new one, which needs no setting and scales with the pace.

**Past 50 relays.** The design would give each shard about 50 followers. We left that out. A relay's cost of following is the pages of all buckets, 4.8 Mbit/s for 256, and that does
not grow with the relays. It grows with the buckets, which never change in a federation.

**Weights.** Our first weight was the uplink itself. A 100 Mbit/s relay among gigabit ones would then get 83 Mbit/s of phones beside 23 of mesh, and be short for ever. The weight is what
an estimate of the mesh leaves.

## The queue

0.3.0 had a pacer with seven special cases: small answers that skipped it, a rest for each connection, half of the link for pulls, refusals after a second. Each had cured a collapse
([uplink-pacing.md](uplink-pacing.md)), and the refusals made the next one. Now there is one queue, and nothing skips it.

| Question | Tried or weighed | Chosen |
| --- | --- | --- |
| Who goes first? | Strict priority lets a few hundred streams stop all backlog. Two classes put dozing phones, who read only backlog, behind a night's worth for 12 hours | Three classes with weights 124, 3 and 1 |
| How is one client held back? | A cap for each network punishes a carrier's NAT on an idle link, and needs a number | Fair queueing among networks, which costs nothing until the link is full |
| What counts towards the pace? | Every stream: one client halves the pace. At most 1/32 of the link for each network: a federation whose phones come through a dozen caches never slows | That cap, unless six networks pass it |
| A second connection for backlog? | It doubles a returning phone's handshakes and files, and costs a request for each page | The feed carries both, and the relay decides the order |

The pace follows a relay's **fill**, which is worked out from the number of streams at the full pace, and not from what was sent. So it does not move when rounds are skipped, and cannot oscillate.
Lag lowers the pace only past 3 s. At 0.7 s, as before, the handshakes of a returning third would have lowered it: they put 0.8 s on every link.

A review found three ways to inflate the load, and each now has a test:

| Fault | Why the city's simulation missed it | Now |
| --- | --- | --- |
| A phone that stopped reading and went on counted its pause as the relay's lag. Where its network outweighed the others, the relay carried half | Its greedy client reads | Lag counts from when the socket took bytes again |
| A client that filled the link of a quiet relay waited behind itself, and that wait was the median | The others outweigh a thirty-second of a full link | A network over its cap has no say in the lag |
| A closed feed was noticed only at the next page or tick. With a shard out of reach, touring phones would have left every place taken, and counted in the fill | It is a matter of sockets | Each bucket is searched at least every 4 s |

## What no queue can do

A record may lie up to 128 pages after its text. If a phone comes back between the two, the alert is saved while she is online, and still waits for the backlog page with its text,
at 4 s a page. No phone may ask for that page first, since that would show that it has an alert. Repeating the text with every column of records would cost about half as many bytes again in every surge. We concluded that promise 1 could
only be about pages. That was wrong: [returning-phones.md](returning-phones.md) combines a little of each cure.
