# Phones on a full uplink

## The problem

Every test had run on loopback. With each relay's uplink shaped to 24 kbit/s a phone, which the pages
fill to about 104% with packet headers, the phones showed 23 of 75,100 notifications. The links were
busy throughout. The right result is a lag that grows by 4%.

Two rules of [the reader](phone-reading.md) fed the overload. A late page sent the phone to another
replica, which was as slow, at the cost of a handshake and half a page; a visit of 3 s was then too
short for even one page. And a phone that was far behind read the newest pages first and again later,
so its backlog never moved.

## Options

| Option | Verdict |
| --- | --- |
| Longer deadlines for everyone | No. Two silent replicas in a row would break the 10 s. |
| Stay while any bytes come | No. One replica that trickles would hold the phone for ever. |
| Stay once two sources in a row were slow | Chosen. At most two misbehave, so a slow third means the network. It costs two switches, once. |
| Preview only while the backlog comes at twice the rate of pages | Chosen. Otherwise the phone streams in order. |
| A relay that paces its own egress, fairly between phones | Built later, for the tail below: [uplink-pacing.md](uplink-pacing.md). |

The first version failed at seed 595 of the simulation. To a phone whose clock is a day fast every page
is late, so it stayed patient, and a trickling replica then held a page for 14.9 s. Catching up with a
source within 3 s now also counts as proof that the link is fine.

## Results

In simulation, where a phone has an even share of the link, the bytes wasted over 400 s are 1% at 95%
of the needed rate, 5% at 80% and 7% at 50%.

Measured with `benches/uplink.sh`: 8 relays, 32 buckets, 4,000 phones, 75,100 notifications, BBR
behind a FIFO of 500 ms, on a shared machine. Each row is one run.

| Pace | kbit/s a phone | Link | Shown | p50 | p99 | Lone p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 14, before | 24 | 104% | 23 | | | |
| 14 | 24 | 104% | all | 52 s | 182 s | 81 s |
| 14 | 24 | 104% | all | 50 s | 120 s | 75 s |
| 13 | 22 | 106% | all but 3 when the run ended | 57 s | 190 s | 105 s |
| 13 | 24 | 97% | all | 42 s | 70 s | 4.6 s |

The collapse is gone, but the simulation's even share was a wrong guess. Past 100%, the queue drops about
a third of the packets and some connections get nothing for many seconds. Of 40,000 switches in one run,
15,600 left a replica from which not one byte had come. The median phone lags by 7 to 13 s, and the
unlucky ones by minutes. Fair queueing on the relay should even that out, but the test machine's kernel has
none, so that is untested.

The pace must therefore fit the uplink with packet headers counted. A pace 7% too high costs far more
than 7%.

## The decision

We had sized the default to 3,000 bytes a second of TCP payload, which gave 14 columns and a p99 of 63.7 s on loopback. We
noticed that headers would put that over a gigabit, and at first kept it, since the target counted payload. These runs
changed our minds: the number that counts is the wait at a given uplink, and there 14 is twice as slow as 13. The default is
13, which costs 5 s on an unlimited link.

That leaves no room for failures. With five of 48 relays down the others carry 108% on average, which is the 190 s row.
[uplink-pacing.md](uplink-pacing.md) takes it from there.
