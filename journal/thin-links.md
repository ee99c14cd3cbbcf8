# An agent on a thin link

## The problem

An agent of the city needs 0.58 Mbit/s from the relays, mostly receipts, and sends 0.77 Mbit/s with one lane. Release 0.3.0 collapsed on links that had room for that.
A receipt that came 200 ms after its number, or 4 s without a current one, made her ask another replica for the backlog. The first had already queued it, and a queue cannot be
called back. So each late receipt made others late, in 48 shards that knew nothing of each other. After an outage of 30 s her downlink was full for the rest of the run,
dropping 400 to 900 packets a second, while her uplink stood half idle.

`benches/thin-link.sh` shows it with 48 relay processes, 256 buckets, and one organizer behind each of several links shaped by `tc tbf`: 200 ms of queue, no delay and no
random loss. Each sends 41 lone alerts in a minute, and the run ends after 100 s. All figures are single runs on 8 to 12 cores of a crowded machine, and only the 0.3.0 column is a release build.

## What changed

1. **A long gap is skipped.** She needs only the receipts of rounds that she offered in, and in an outage there are none. Over 8 behind, she goes on from the newest.
   The last columns before the gap are made again, and phones drop the repeats. It was 120 s before. Only the clock or two replicas can say that she is so far behind.
2. **One budget for all shards.** Requests may add a quarter to the receipts that come anyway, and the share of any shard that nobody is sending. The shard that has waited longest goes first.
3. **Patience.** While one relay for every eight shards is late, and at least three, replicas get a round longer.
4. **Any advance is progress**, for as long as a receipt may take.
5. **Lanes come back only after a window that was well**: offers went, none was called late afterwards, and receipts were on time.
6. **A try of one more lane ends when the links back up**, and does not wait for complaints.

Saved, of 41, and the longest wait in seconds of those that were. Release 0.3.0 gave the longer roster 8 lanes.

| Link; her lanes; outage | 0.3.0 | 1 to 5 | All six, with timetables |
| --- | --- | --- | --- |
| 1 Mbit/s; 2; none | 41; 8.4 | 41; 8.9 | 41; 3.6 |
| 1 Mbit/s; 6; none | 41; 23.2 | 41; 8.9 | 41; 3.6 |
| 2 Mbit/s; 2; none | 41; 3.5 | 41; 3.4 | 41; 3.6 |
| 2 Mbit/s; 6; none | 41; 20.1 | 41; 6.8 | 41; 3.6 |
| 1 Mbit/s; 2; 30 s | **11**; 62.8 | 41; 36.4 | 41; 34.4 |
| 1 Mbit/s; 6; 30 s | **15**; 80.0 | 41; 36.3 | 41; 33.4 |
| 2 Mbit/s; 2; 30 s | **37**; 80.6 | 41; 33.5 | 41; 34.1 |
| 2 Mbit/s; 6; 30 s | **39**; 65.3 | 41; 37.2 | 41; 32.2 |

The floor is about 3 s, and 31 s with the outage. The sixth change before timetables gave 3.1 to 3.5 s, so the last column's gain is its own.

Each of the first four was switched off in turn, on 1 Mbit/s with two lanes, in one run while a build loaded the machine. Links outlive an outage of 8 s, and then send all that they have queued.

| Without | Outage of 8 s | Of 30 s |
| --- | --- | --- |
| Nothing | 41; 18.4 | 41; 41.4 |
| Skipping | 41; 39.7 | **36**; 75.2 |
| The budget | 41; 52.7 | 41; 39.1 |
| Patience | 41; 19.3 | 41; 41.3 |
| Progress | 41; 19.5 | 41; 40.9 |
| All but skipping | **40**; 54.6 | 41; 35.1 |
| All four | **28**; 72.6 | **14**; 77.7 |

So skipping mends a long outage and the budget a short one. Patience and progress show no gain here, since the budget already caps what they would save. They are kept
for a link with less than a quarter to spare, which the budget alone would overfill. That case is only simulated.

## What a liar gets

Timers of 30 s also end the collapse, but let any replica withhold for as long. Here lateness counts by relay, and only if both other sources have told of the receipt or the
followed one is silent, so false numbers cannot make the link seem crowded. A liar can spend the budget with them, but the oldest wait is served first: in the test, one that
sends nothing and always lies holds no receipt for a round. While the link is crowded, a replica that drips can keep her up to 8 receipts behind. Skipping only ever repeats columns, in lanes that she offers anyway.

## What went wrong

- The first budget was a quarter and no more. After a cut of 2 s it let 24 idle shards back so slowly that some fell 8 behind and skipped. Their own unused share belongs in it.
- The benchmark's outage at first disturbed the other links too. We blamed the bridge's address, and it was the bridge flooding every port with what was meant for the missing host.
  By that accident, ten seconds of a flooded downlink were seen to collapse 0.3.0 on 1 Mbit/s, and not the new agent.
- A request for one given receipt would fetch just those that she lacks, and repeat no column. It needs a new frame, to save a round or two of columns once in an outage, and was not built.

## Coming back from a long outage

With 3% loss, alerts that were sent just after an outage of 270 s had taken up to 7.3 s, against a target of 6. We guessed at a growing pause between dials, and there is none. A trace of each link, offer and receipt showed three other causes.

1. **Half of her links came up 3 to 5 s late.** About 22 of 48 were up within a second, while her link dropped some 55 packets: the handshakes together are more than its queue holds. TCP mends that in 0.2 s,
   but these waited seconds. We infer that their SYNs had waited for ARP, which gives a socket a first round trip that long; it fits, since an outage of 30 s leaves the ARP entry in place. Handshakes are now 20 ms apart,
   and a connection that took over 0.3 s is replaced. The two were not measured apart. At least 46 links are then up within 3 s.
2. **She came back on two lanes, where one fits.** A try of the second lane passes if the outage keeps the complaints away. She now comes back on what trouble last left her.
3. **Two lanes can just fit**, so that no trouble ever takes one. They do not fit on TCP beside the handshakes, and she took 13 to 20 s to give one up. An agent that lost every link now uses half her lanes for six rounds.
   We first did so after any gap in her offers. The control of a privacy test then missed its planted flaw, since a leader can make such a gap, and a stall needs no handshakes anyway. The runs below had that first rule, which is the same in an outage.

`LOSS_PERCENT=3 PAUSE_S=N benches/thin-link.sh` with cases `1000:N:41`, one run for each row on 8 cores that the 48 relays nearly fill. No round was lost. Alerts start half a second after she is back.

| Build | Outage | Each organizer's slowest, in seconds | Over 6 s |
| --- | --- | --- | --- |
| Before | 90 s | 5.9, 7.2, 7.6, 8.1 | 5 of 136 |
| Before, traced, and cut short after 12 alerts | 60 s | 5.3, 5.3, 7.6, 7.9, 8.8, 8.9 | 5 of 73 |
| Handshakes mended | 60 s | 3.5, 4.8, 5.0, 5.1, 5.4, 11.8 | 2 of 204, and one of 6.0 |
| The first two | 60 s | 3.5, 3.7, 4.2, 5.1, 5.1, 6.9 | 1 of 204 |
| The first two | 30 s | 3.3, 3.5, 3.8, 4.0, 4.3, 4.7 | 0 of 204 |
| The first two | 270 s | 3.7, 4.2, 5.0, 5.3, 7.5, 7.6 | 4 of 204 |
| **All three** | 60 s | 3.6, 3.8, 4.2, 4.6, 5.5, 6.2 | 1 of 204 |
| **All three** | 270 s | 3.1, 3.3, 3.6, 3.9, 4.1, 4.6 | 0 of 204 |

After **an hour's outage**, on another machine and before these changes, three organizers saved all 123 alerts, and the slowest that each sent once she was back took 3.1, 3.2 and 4.7 s. So the length of the outage is not the cause.
The two alerts that had waited the whole hour went 5 and 9 s after her return. A second hour, with the first two changes, again saved all 123, and the slowest took 2.4, 4.2 and 4.4 s.

The 6.2 s came 36 s after her return, so it is probably a link on which two lanes nearly fit. It was not traced.

## What is left

An agent starts with all her lanes and halves them every 8 s, so with 6 lanes on 1 Mbit/s she needs about 45 s to settle. The runs' alerts start after that. Delay on the thin link was not tried, and [quic.md](quic.md) has random loss.
