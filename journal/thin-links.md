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

## What is left

An agent starts with all her lanes and halves them every 8 s, so with 6 lanes on 1 Mbit/s she needs about 45 s to settle. The runs' alerts start after that. Delay on the thin link was not tried, and [quic.md](quic.md) has random loss.
