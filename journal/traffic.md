# What an agent sends and receives

## The problem

An agent with two lanes, as most have, sent 13 GB a day and received 5.7. That is 560 GB a month on a volunteer's broadband, and no page told her so.
One copy of her columns is 4.95 GB a day. She sent two, so that no one helper could drop her. Three fifths of what she received were hashes of 16 bytes.

## Figures

`benches/agent-traffic.sh` counts IP bytes at two agents' own interfaces, with 48 relay processes, 256 buckets, and no delay or loss. Each row is one run of 20 or 30 s on
8 virtual cores. The first three list 298 more organizers who are off, which adds 0.08 GB a day of receipts. The fourth and fifth are development builds.

| | Two lanes: GB a day up | Down | The most lanes: Mbit/s up |
| --- | --- | --- | --- |
| Release 0.3.0, which gave that roster 8 lanes | 12.9 | 5.7 | 4.13 |
| Six lanes at most | 13.0 | 5.8 | 3.16 |
| QUIC | 13.3 | 5.7 | 3.16 |
| Pieces, and keyed hashes | 10.6 | 3.35 | 2.42 |
| The same, with pages of 22 columns of 204 bytes | 9.7 | 3.5 | 2.24 |
| Invites and numbers as [notes](link-cpu.md), in a release build for 40 s | 8.96 | 3.5 | 2.16 |

The two changes were not run apart, since one acts on each direction. Pieces save about 2.6 GB up. Keyed hashes save 2.0 GB down, and leaving out a certificate's zeros 0.13.
A receipt now fits one packet, which saves the rest.

The fourth row in bytes for each shard and round, of which a day has 2.07 million. Packets were told apart by their sizes in a capture of 10 s, and their insides follow from the format.

| Up | Bytes | Down | Bytes |
| --- | --- | --- | --- |
| Three pieces | 3,584 | The receipt's hashes | 747 |
| Seeds, hashes, salt and classes | 545 | Its certificate and key | 152 |
| The offers' other fields, and the headers of their seven packets | 617 | Its other fields and headers | 127 |
| Acknowledgements | 360 | Three invites | 241 |
| Stamps | 14 | Two numbers from watched replicas | 136 |
| | | Acknowledgements | 256 |
| All | 5,120 | All | 1,659 |

`AgentTraffic` in `crates/protocol/src/egress.rs` is fitted to the last run and to one on a rota, and is within 2% of each. It was not measured in a small federation, over TCP, or with loss.

## Pieces

Share 0 goes as its two halves and their XOR. The hard part is an agent whose three pieces disagree, since helpers would then hold different shares.

| Way | Why, or why not |
| --- | --- |
| Put the share together before reporting the offer | One more trip in every round, and a liar sets its length |
| Check a hash of the whole afterwards | She could stop any round |
| **Her columns are what two named pieces give** | Any bytes are columns, so nothing needs checking but each piece's own hash |

The reports name the two: the first two helpers that hold the offer. A liar could tell two seats different things, so the choice is inside the hash that seats confirm, and a test plants its absence.
Any three seats include two helpers, so the rule for counting an offer lost its second half. A helper that denies her piece is replaced by the third.
One that reports it and then alters or withholds it stops the round, as it could in any step. Mending that too would have all three pass on everything, and it could still fall silent a trip later.

Pieces are first needed in trip 5, so no trip is added. Helpers pass on two copies between them in place of one, which by arithmetic is 2.9 Mbit/s more for each relay of the city.

My first version rotated the spare helper by the agent's id, and passed on each piece as it came. That made four messages of every offer where there had been one, and the simulation's relays
with little processor time lost a round in a hundred. Batches of 16 KiB and a fixed spare mended it.

The pieces' hashes keep 32 bytes. With 16, an agent who found a collision could leave honest helpers with different shares.

## Keyed hashes

A false match makes an agent call a column saved that no page has, so its recipients never get that alert.

| Bytes | GB a day | By chance, for a column that a page of 20 left out | Tries to find one on purpose |
| --- | --- | --- | --- |
| 16 | 3.5 | Never | 2^124 |
| 8 | 1.8 | 2^-60 | 2^60 |
| **7** | 1.5 | 2^-52 | 2^52 |
| 6 | 1.3 | 2^-44 | 2^44 |

If a million columns were left out every day, seven bytes would lose one in ten million years. Eight would put a receipt for six buckets at the edge of a second packet.

The key hashes the pages' heads, so each try needs other pages. One relay gets a single try in a round, with any processor: a leader can publish the attested pages or lose them, and an organizer knows neither the other columns nor
their order. Two seats that collude can steer a page. They already read that round's inputs, and now they could also fake one column's receipt, with 2^52 tries before the round expires 4 s later. Aiming at many columns at once divides that by their number.
That is weaker than before, and is the price. A rota's leader can steer its pages alone, so a rota keeps 16 bytes.

A round in an earlier release's log gets the plain receipt that it always had, since some replicas may have signed that already.

## What is left

Invites, numbers and acknowledgements are 1.3 GB a day down, nearly all of it packets' headers. Two invites must come from three helpers, and word of a receipt from three replicas, or one relay could choose her.
A relay could hold a number back to share a packet, but it sends her something only every 300 ms or so, and the number is what shows a withheld receipt. So 2 GB down is out of reach without fewer shards or longer rounds.
Datagrams of 1,452 bytes would carry most offers in one packet, for about 0.25 GB a day by arithmetic.
