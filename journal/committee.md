# Four relays choose the page

This design was [retired](retiring-the-committee.md) in release 0.6.0.

## The problem

In release 0.2.0 an opener saw every parcel in rank order. Whoever could recognise one parcel could count the real ones ahead of
it, and an operator is a member, so she can recognise her own. An altered opener withheld an alert to itself as a standing probe,
saw each express alert to its bucket, and named the sender by delaying one agent's receipts: 6 trials of 6. No keying of tickets
cures that. The last commit with tickets, the gatherer and the opener is 27b7cd8.

The design was given: replicated secret sharing among four relays. This entry records where the code departs from it, and why.
docs/round.md has the protocol, and docs/privacy.md the argument.

## Departures

### Helpers never see the page

The design opened the page to all four seats, and had each sign an approval first, so that a helper could not read a page and
then stop the round. That is a multiplication, approvals, an opening and signatures: four trips.

My first idea was to fuse the last multiplication with the opening, by sending each seat the three terms that it lacks under masks
that add to zero. That is one trip, but it cannot be made robust: a term has two senders, and when they differ the receiver cannot tell
which lied. So an altered helper could read the page and spoil it for the others.

The fix was to open something worthless. The helpers open the page plus three pads, one from each helper's missing key, and sign
that. Only the leader holds all three pads. It publishes them with the page, so a replica can put them back on and check the
signatures. Each pad is inside two helpers' signatures, so the leader cannot swap one. Two trips, no approvals, and the only seat
that can read a page and lose it is the leader, whom agents ration.

| | Trips after offers close |
| --- | --- |
| As designed | 10 |
| Fusing the place's multiplication with its opening | 9 |
| Pads in place of approvals | 7 |

These are counts, not timings. A trip is 20 to 40 ms on the lossy network.

### The leader gets no columns

The design masked the columns with four streams and gave the result to all four seats: two by upload, two by forwarding. But a
fourth stream is not needed if the masked bytes simply are share 0. One seat must then never see them, which saves its copy. That
halves the forwarding (2.9 Mbit/s a relay, not 5.7, at 600 lanes), and the seat that is spared is the leader, which has Raft to send.

A trap: the leader holds all three seeds, so any unsalted hash of share 0 lets it test a guess. Classes have four bits, and a
published column is known. Part 0 therefore has a salt that only helpers get.

The masked classes travel with the small parts and not with the columns. The columns are first needed in trip 5, so forwarding
and any filling of gaps are hidden behind trips 1 to 4.

### Nothing is signed but the page

The design had agents sign their digests and leaders their duties. Counting an offer when three seats report the same digest
needs no signature: two of any three reports are honest, and came over her own link. An agent who makes two offers gets at most one
counted, and the odd seat is sent the other's parts. Likewise an agent takes a duty from two helpers, and ignores the leader. I first
allowed any two seats, and then saw that a leader could seat a second committee, tell one helper, and add its own voice for one agent.

Agents do not check the helpers' signatures either. Replicas do, the receipt names the seats, and a majority has an honest replica.

By arithmetic, at 20 µs to sign and 40 to verify, for 300 agents and 48 shards: offers' signatures would have cost the agents 0.14
core and each relay 0.024, duties 0.29 core, and three more checks of each receipt 0.86 core.

### The wheel need not be as long as the page

The design took p ≥ the pace. The Chinese remainder theorem needs only p(p + 1) above every place, so tables do not grow with the pace.

## Mistakes caught on paper

- **Table rows for counted lanes only.** I was going to give the n-th counted lane the n-th mask. Classes are opened in the same trip as
  the set is confirmed, so a liar who gives two honest seats different reports would get a value from one and a hash from the other, for
  different lanes under one mask. Classes have four bits, so the hash gives their XOR. Each lane now has a fixed row.
- **Truncated digests all the way.** Sixteen bytes are enough to find gaps. But a colluding agent with a collision would leave
  honest seats holding different shares, so the confirmation hashes whole digests.
- **Rationing by the shard's last receipt.** An altered follower could win the agents' offers in every round while the real leader
  kept publishing empty pages, and so never run out of credit. Credit is kept for each leader.
- **Starting from any receipt.** An agent that had just started took the first certified receipt as its place. One replica could start it
  hours back and keep it there. It now skips ahead freely until a receipt reaches its first offer.

## How it is written

The protocol is one `async` function over a mailbox, polled by hand with no runtime. A state machine with 14 steps and three concurrent
tables would have been twice as long and in no readable order. The first run matched a plain sort.

In a binary ring the six terms of a product are (x_g + x_h)(y_g + y_h), since each square then appears three times. A seat does three
matrix products, not nine.

## Costs

`cargo bench -p lantern-committee`, for 48 shards and 256 buckets, with no network. One run, on a machine whose load was over 100, so the times are high.

| Organizers × lanes, page | A relay's cores | Mbit/s: tables | columns | choosing | A seat's work after offers close |
| --- | --- | --- | --- | --- | --- |
| 346 × 1, 15 × 292 | 0.025 | 3.4 | 2.2 | 2.0 | 6.9 ms |
| 150 × 2, 20 × 224 | 0.015 | 2.9 | 1.4 | 1.9 | 3.7 ms |
| 300 × 2, 20 × 224 | 0.037 | 6.6 | 2.9 | 2.2 | 9.5 ms |
| 600 × 2, 20 × 224 | 0.078 | 14.9 | 5.7 | 3.0 | 18.7 ms |

The work is a quarter of one trip, so the chain's floor is its trips, and the code is not worth tuning further.

The tables are the largest part: six messages of 64 residues for each lane and bucket. Two ways to shrink them were worked out and
not built, since each saves under half a percent of a gigabit. Eight classes would nearly halve them. Breaking ties by a secret order
among 16 public groups of lanes would cut them to a third, for one more trip. Making one-hot(r) as a product of two pairs' vectors
also takes six messages, and gains nothing.

## Closing the offers

Tickets' gatherer tracked which agents were habitually late, so as not to wait for them. With four seats and 300 agents at 1% loss, some
offer is resent in every round, so a seat always waits for that. It now closes an eighth of a round after the offer time, which
allows one resend, and the tracking is gone. Closing at a twentieth would save about 150 ms, but by arithmetic would leave out 1
offer in 500, and cost it a whole round.

## Two secret bits

`cargo run -p lantern-simulation --example probes -- 20`. After 60 probes, an organizer who sees the public order tells two senders
apart with advantage 0.24 if that order alone breaks ties, and 0.04 with the two bits.

## A helper that spoils its rounds

Each relay helps three shards in every round, so one that stops every committee would cost the federation a round in 16, and it can
always say that it is fast. A leader now remembers who sat on its failed rounds, and puts them last for 256 rounds. That passes over
two innocent relays for each failure, which costs nothing among seven candidates. In the simulation, with seven relays, the
second twenty rounds under such a helper all publish.

## What the review broke

journal/round-review.md has the review. It broke rules 4 and 5, and showed each break in the simulation.

- **Inviting after the keys were compared** seemed safer, since agents would hear only of a duty that all four shared. But one helper
  can hold its comparison back from a second. Then one honest helper invites everyone, and the liar's own invites pick who has two.
  Helpers now invite as soon as they are seated, and keep offers that come before that.
- **Any receipt refilled a leader's credit.** After three lost pages the agents hold back, so the fourth page is empty, and publishing
  that earned three more probes. Only a receipt for a round that she offered in counts now.
- **A leader could be the only holder of certificates**, by keeping entries from two followers and its signatures from the other two. It gave
  receipts to the agents that it liked, and the rest ran out of credit: 22 pages of 30 lacked the chosen agent. Having followers refuse
  entries while certificates lag would only have bounded that. Credit now comes back only when two replicas have sent receipts that far, so all
  agents run out together. A dead source is replaced in two rounds, which is within the credit.
- **A seat that stopped a round made honest seats call the offers late**, and two such calls cost an agent lanes. They now say that it failed.
- **A false report of an abort made one chosen agent offer again.** The design lets any seat report one. Waiting for two, three or four
  seats' word does not help, since a liar can arrange for one fewer to speak and cast the deciding vote for each agent. Agents now ignore such
  reports, except in their status. My first version then let a bulk column wait for the next receipt, and the test of rule 3 stopped draining: under a
  leader that loses two rounds in three, the columns were always in flight when a page was published. A column that is overdue by the agent's
  own clock now gets a copy, if nothing else waits.
- **A helper that was seated just after the offer time** awaited nobody and closed at once, so the leader's report decided for each agent. It now declines.
- **Credit from two sources gave each a veto.** Agents now hear from three replicas.

## Against the rota

The citywide alert as lists, with all 300 organizers and the same pages, one run each. The rota ran on a slice, where each bucket has the full load.

| | p50 | p99 | A lone alert, p99 |
| --- | --- | --- | --- |
| Rota | 32.8 s | 135.3 s | 65.4 s |
| Committee (the whole city) | 24.8 s | 50.6 s | 2.0 s |

A rota gives each of about 650 lanes its place once in 33 rounds, whether or not it has anything to say. That is the lone alert's minute.
