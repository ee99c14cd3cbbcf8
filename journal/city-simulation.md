# Simulating the city's serving

## The problem

Every fault of serving on full uplinks had needed dozens of machines to see, one run at a time. `testbed/city` steps the real
follower, routes, dispatcher, loads, reader and keeper under one seeded clock. Pages are really signed and verified.

    cargo run --release -p lantern-city --example city -- five-silent --phones 600000 --threads 4

## Method

Each relay has a gigabit for each 41,667 phones, with the mesh inside it, and processor time in proportion. Round trips take 40 to 80 ms, with 1% loss.
Nothing arrives in the 20 ms in which it was sent, so threads share nothing within a tick.

- **Rounds are a stand-in.** It skips by the product's rule, and loses 3 s after a leader's death. A surge is 500 columns of a bucket, or 250 for groups, spread evenly over the phones.
- **A wait ends when the keeper has scanned the page.** No alert is sent, so a text that lies in an earlier page is not seen.
- **Not modelled:** TCP's windows and repeated SYNs, packets a second, the limit on connections, disks and light reads. A handshake's 250 µs is a guess.
- **Small cities are harsher.** With 200 phones, a relay's load is off by 7% by chance, and only 14% is spare.
- A phone takes about 14 KB and 12 µs a page. The largest run had 600,000. Two million would take an estimated 30 GB and 40 core-minutes, and were not run.

## Results

48 relays and 24,000 phones unless stated, one seed, before words were added. Seconds. *Late* breaks promise 1, of 1.4 to 2.3 million pages.

| Case | Lists' p99 | Saved to read: p99; longest | Late | Rounds skipped |
| --- | --- | --- | --- | --- |
| Healthy | 50.3 | 0.3; 0.8 | 0 | 0 |
| Five silent, 600,000 phones | 50.6 | 0.3; 4.3 | 0 | 0 |
| Five silent | 50.7; groups 26.8 | 0.4; 2.9 | 0 | 2 of 3,841 |
| The same at ε = 1, at rest for 16 s | 65.7 | 1.0; 7.1 | 0 | 0 |
| The same, a tenth polling and a tenth dozing, 48,000 phones | 50.7, and 103 dozing | 0.3; 4.6, and 69 dozing | 0 | 0 |
| A third return, one silent, 96,000 phones | 50.3 | 1.3; 3.8 | 0 | 0 |
| Uneven uplinks | 50.4 | 0.3; 1.1 | 0 | 0 |
| A third of the relays dark for 60 s | 66.4 | 1.5; 8.6 | 0 | 11% |
| A shard without a majority for 35 s | 76.8 | 0.3; 2.8 | 0 | 0 |
| All relays down for 5 s | 66.7 | 4.2; 20.9 | **33** | 3% |
| All have three quarters of the processor time they need | 82.8 | 4.4; 13.8 | **53** | 27% |
| *12 relays, 2,400 phones:* a third back from a night away | 50.3 for those who stayed | 0.6; 1.1 for them | 0 | 0 |
| *The same size:* 500 feeds on each relay; 500 pulls | 50.3; 50.4 | 1.1; 2.0, and 1.4; 2.3 | 0 | 0 |

The backlog of the third took 145 s against a floor of 118, which is all that the newest pages and the mesh leave of the links. A returned relay had 80% of its share after 41 to 50 s.

## What it found

Figures are for 12 relays and 6,000 phones.

| Fault | Cause | Cure, and its gain |
| --- | --- | --- |
| After a restart of all relays, two thirds of the phones never got a feed | A link carries seven times the handshakes that two workers compute. Each was done after its phone had given up | At most 32 wait for a worker. The rest wait in the queue, latest first, and are dropped if the phone hangs up. 154,305 late pages became 2 |
| Handshakes went ahead of connected phones' pages | Fair queueing puts every newcomer ahead of a network that has had anything | Virtual time moves with the clock, and handshakes get a fifth of a full link. With a dark third, pages over 4 s fell from 1,928 to 114 |
| A short processor kept pages 20 s late for good | A feed has one place in the queue, so the measured lag was one turn of it | Lag counts from the page. 125,330 late became 5,388 |
| It still made phones ask the replicas | Lowering the pace in proportion needs a standing lag of 3.5 s | Half the pace at a lag of 1.5 s, and a sixteenth of the processor for handshakes. 5,388 became 10 |
| Backlog took 1.40 times its floor at 48 relays | The fullest relay has the least spare room, and finishes last | A relay with backlog asks phones to move at 0.5% above the median. With phones that may drift while they have backlog, 1.23 |
| A page saved just after a phone's return came 30 s late | It asked for one newest page, and its handshake took longer than a round | The phone and the relay each add the pages of the time that they took |
| An honest relay was shunned as a liar | Its feed began with a page of backlog | The phone expects that |

Our first model gave handshakes the writer's processor and a pace of 22, and so showed collapses with a dark third that the product does not have.

Two ideas failed. A phone that dials no replica while its feed's handshake is under way saved 3% of the handshakes after a restart, and one that also
hung up on them made 491 pages late, not 8. Always asking for two newest pages wasted half of a thin link.

## A slow shard must make no phone dial

A run of 600,000 phones on separate machines collapsed. Its network ran out of packets, and rounds slowed until one in eight had a page. Every phone then dialled three replicas and polled them,
relays ran out of connections, and the redials kept the rounds slow.

Ticks could not stop that, since one relay's tick may be a lie. So a current replica of a quiet shard now signs its word that it has no newer page, in every round, and ticks carry a majority's.
That is what asking them would say, at 249 bytes a tick. A phone relies on it until 5.5 s after the oldest, which leaves 4.5 s of promise 1 to ask. It verifies words only when it would otherwise dial.

| | Without words | With |
| --- | --- | --- |
| Simulated, one page in eight for a minute, on 0.4 of a core: connections of 6,000 phones | 24,000 | 6,002 |
| The same: the longest wait; the pace a minute after | 10.4 s; still lowered | 0.9 s; full |
| Real processes, 600 phones, a stall of 34 s with a live majority: dials in it | 2,414 | 0 |

The simulation has the phones' half of the loop. Its rounds do not slow down under their load. For stalls that words do not cover, a relay with seven eighths of its connections taken closes those that
only ask for heads, and a phone whose feed works leaves such a replica alone for 20 to 60 s. A relay that lies can hide a page from its phones for that long, if the replicas are full too.

## Restarts, short processors and greedy clients

Traces of the late phones gave each cause. The results above are from before these cures. Late pages are for four seeds of 12 relays and 2,400 phones, and then one of 48 and 24,000.

| Case | Cause | Cure | Late before | After |
| --- | --- | --- | --- | --- |
| All down for 5 s | Handshakes are scarce for 15 s. A phone that had made one was refused by a relay still catching up, put that relay last, and queued for another | A phone without a feed asks again on the kept connection | 2 to 7; 59 | 0; **3** |
| Every processor short | A request is written at the dial. After a handshake of 6 s, the new feed began with three pages that the old one had brought meanwhile, at up to 3 s each | The phone keeps a feed that has outrun its successor | 0 to 26; 17 | 0; 0 |

We had suspected back-off, followers without older pages, and first pages going as backlog. The traces showed none of them.
A retry counts as no failure and holds up no dial, or one relay that always refuses could keep a phone from all others.

Asking no replica for its head until a feed has answered cured nothing alone (2 to 6 late). With the retry it left 1 late at 48 relays, and cut a relay's most connections from 3,553 to 1,560.
We left it out, because a phone that every follower refuses would find the replicas only by touring. Closing all other dials at the first answer gained nothing.

A greedy network's new pages now share the spare room equally with others' backlog. In the dispatcher's test, beside 600 feeds from one network on a link for 300, a hundred phones get
2,245 pages of backlog in 20 rounds and not 171. Alone they get 5,063. We did not demote every network that is over its counted share: a carrier with a fifth of the link would then get too little for its new pages
whenever others had backlog. So it applies only while the link cannot carry all that is asked, and to networks at twice what they count for, since five of six large ones are always a little over.

## What each part gains

`--without PART` undoes a part in the simulation's shell, which only approximates a design that never had it. Hedging was undone by waiting 3 s, and not 1 and 0.7, in a patched reader.

| Part | Case; relays and phones | With | Without |
| --- | --- | --- | --- |
| Following | Five silent; 48 and 24,000 | p99 50.7 s, longest 2.9 s, 2 rounds skipped | 54.4 s, 7.5 s, 77 |
| Ticks | 5% of rounds lost; 12 and 6,000 | 246 handshakes | 24,299 |
| Hedging | Five silent; 48 and 12,000 | Longest 4.5 s, 1 page over 4 s | 6.9 s, 265 |
| Queueing, and not refusing | A third return; 12 and 2,400 | None late, 1,513 handshakes | 25,418 late, 53,811 |
| Newest first | The same | None late | 61,939 late, but the backlog ends sooner |
| Fairness among networks | 500 feeds a relay; 12 and 2,400 | None late, none skipped | 54,676 late, 35% skipped |
| One pace for the federation | Five silent, no moves; 48 and 24,000 | None skipped, p99 50.7 s | 34 skipped, 52.3 s |
| Skipping rounds at all | A dark third; 12 and 2,400 | None late | 134,982 late, and no recovery |
| Weights and moves | Uneven; 12 and 2,400 | Longest 1.4 s | 12.8 s |

## A higher pace

Five deaths leave about 5% of the links. A pace of 21 columns and not 20 would shorten a healthy surge by a page, to 48 s, and one of 22 to 46 s. With five silent they skipped 71 and 148 of 3,841 rounds,
and their p99 was 50.5 and 50.2 s against 50.7. They would also leave backlog 10% or 6% of a link and not 14%. So the pace stays.

## On real processes

12 relays, 3,000 live phones, `--lossy --full-uplinks --mesh-mbit 1 --cold`, one run each, on 32 cores that others kept at a load of 100 to 300. Every answer was right.

| Case | Live p99 | Saved while online to shown: p99; longest | Late, of 3,010 |
| --- | --- | --- | --- |
| Four silent for 35 s | 82 s | 2.9; 5.8 | 0 |
| One silent, mixed reads | 75 s | Streams 0.9; 2.7. Polls 3.1; 4.8. Light 10.1; 10.5. Dozing 69; 73 | 2 |
| A client with 300 connections to each relay; 6% of rounds had no page, for a cause not found | 62 s | 1.5; 3.1 | 0 |
| A third back from 340 s away, and then the surge | 45 s | 5.6; 12.0 | 4 |
| A third return at the peak, and one is silent | 79 s | 68; 84 | 915 |
| All down for 5 s | 61 s | 17; 38 | 211 |

One silent relay of 12 takes half of the spare room, and one of 48 an eighth, so the fourth row is harsher than the city. We take its late alerts for backlog, and for texts that lie in it, but did not prove that.
Nor did we find why the last row is worse than simulated. One crowded thread made all the phones' handshakes.

## Not solved

[returning-phones.md](returning-phones.md) has what was done later about the first two.

- **A greedy client that asks for just the spare room still takes it from backlog.** A carrier's shared address looks the same, and its phones' new pages matter more than others' backlog.
  With `--greedy 300 --reads mixed`, over 500 phones were still behind 100 s after the surge. That was not run again after the cure above, and greedy pulls were not measured beside backlog.
- After a restart of all relays a phone makes 3.2 handshakes, and at 48 relays 3 pages of 1.7 million are late. The retry is unproved on real processes: the one run with it, on a crowded machine,
  began before everyone was ready and was stopped unfinished four minutes later, for a cause not found.
- Phones that poll get no words.
