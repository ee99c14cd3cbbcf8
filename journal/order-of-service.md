# The order of service

## The problem

A Zipf surge puts about 440 columns in a bucket, and a page takes 13. All bulk parcels used to be equal, so the
opener took a random 13. A column for one recipient went as early as one for ten, and an alert that was a second
old as early as one that had waited a minute. The replay's p99 was 68 s, and its median 41 s.

We first looked for time lost at the start and end of the surge, and found none: 440 columns are 33.8 rounds, or 67.7 s.
So only the order or the count of columns could change.

## Method

experiments/page-sharing has two models. The first has only the packer's arithmetic, and plays 32 buckets in a second.
For random order it gives a p99 of 67.8, 72.6, 36.0 and 89.6 s where replays gave 68.3, 73.8, 36.1 and 92.8. The second,
`shelves`, plays five buckets with the product's packers, turns and odds. "Over 30 s" is the citywide alert sent at random
times in half a minute. "Bystander" is the mean wait of small alerts from others while one organizer sends the whole surge.

## Orders (modelled)

Seconds, p50 / p99.

| Order | Zipf | 60 to 3,000 B | Over 30 s | Trickle | Bystander |
| --- | --- | --- | --- | --- | --- |
| Random | 37 / 67.8 | 48 / 89.6 | 19 / 58 | 32 / 117 | 1 |
| *Exact orders, which no short ticket can express* | | | | | |
| Densest column first | 19 / 64.5 | 19 / 83.5 | 3 / 55 | 5 / 136 | 20 |
| Oldest first | 37 / 67.8 | 48 / 89.6 | 21 / 40 | 34 / 65 | 20 |
| Oldest, with a handicap for few recipients | 19 / 64.5 | 21 / 84.8 | 18 / 38 | 33 / 64 | 20 |
| *The old ticket: after a miss, give up the low slots* | | | | | |
| If the recipients are few | 25 / 65.5 | 30 / 86.6 | 13 / 54 | 19 / 128 | 2 |
| If they are few or the alert is young | 26 / 65.1 | 31 / 85.5 | 22 / 52 | 42 / 92 | 1 |
| *More classes* | | | | | |
| Four, by recipients | 20 / 64.5 | 22 / 84.8 | 4 / 55 | 7 / 134 | 20 |
| Four, by age | 37 / 67.8 | 48 / 89.6 | 21 / 45 | 30 / 65 | 12 |
| Four, sliding | 21 / 65.0 | 23 / 85.4 | 11 / 46 | 27 / 71 | 9 |
| **The same, and a quarter of the lanes yield** | 21 / 65.0 | 23 / 85.4 | 11 / 46 | 27 / 71 | 1 |
| That, with two bulk classes | 26 / 67.2 | 31 / 88.2 | 16 / 52 | 31 / 79 | 1 |
| That, with six | 21 / 64.8 | 24 / 85.3 | 13 / 43 | 31 / 68 | 1 |

- **No order takes more than 5% off the p99 of a surge that is sent at once.** The slowest 1% are 23 notifications
  in a bucket, so at best 23 columns come after them, where a random order leaves 4.
- We set out to serve dense columns first. That halves the median, but makes a trickle's tail worse, since a sparse
  column can wait for ever. Age was not on our list, and is the larger gain whenever sends are spread out.
- **Giving up low slots** needs no new ticket, and we had hoped to ship it. But a lane that gives up its slot is wasted
  if the page has room, so it must guess from its own misses whether others are waiting. With age in the rule, one
  sender held back her own lanes, and her p99 went from 39 s to 49.
- **Sliding.** Four plain classes can express age or size, not both. But a lane's values are `slots` apart, and its slot is
  random. A parcel that takes its first value past a bound of its own is drawn evenly from a window that starts at that bound.
  In a crowd only the first twentieth of the earliest windows wins, so the order is far finer than the classes.
- **Yielding lanes.** Any order by age lets one organizer with 13 lanes fill every page until she is done. We first
  scaled each further lane's age down. That left bystanders 8 s, and with some tunings cost the Zipf surge its whole gain.

The constants came from a grid of about 100 settings on these workloads. The optimum is flat: over the last 72, Zipf's p99 stayed
between 64.5 and 65.2 s.

## The ticket

A ticket had a bit for each of 3 × `slots` positions, so six classes would have doubled it, and an agent's upload would have
grown by a fifth. But each pair of tickets was compared twice. With the positions in a ring and each ticket judging the half after its
own, six classes fit in the old bits, and the opener sees a subset of what it would have seen. Six bulk classes would have cost 7% more upload.

The two formats would then have had the same length. An old opener would have dropped every parcel, committed pages of filler, and so
kept its shard for ever. With one byte more it refuses the round, and after three it hands the shard on. We tried that on six
relays, switching while one relay and one of two agents ran 0.1.0. The old leader resigned within 4 s, and the new agent's alerts went on. The old agent
reported offers of the wrong size, and her three alerts arrived once she was upgraded.

A second model reviewed the ticket on paper. It corrected our claim that a gatherer and an opener together learn only a rough turn: by
choosing slots they can measure it, and a credit that fell smoothly would have given them the exact number of recipients. Four steps
left the modelled p99 of the citywide alert as it was.

Offer bytes still grow 2.4 times for twice the organizers. The ring could have halved the ticket instead, but that moves the quadratic term
and does not remove it. Ranking in groups would, at the price of pooling: see journal/scale.md.

## What the first model hid

It gave the trickle 117 s where the replay took 145. An agent drafts its next parcel while the last one is out, so after a miss the second
went first, and two half-empty columns took turns and never became one. `shelves` has that, and gave 138 s.

| Modelled, in the new order | Zipf p50 | Trickle p99 | Drafts for a Zipf bucket |
| --- | --- | --- | --- |
| The shelf as it was | 23.6 | 95 | 3,155 |
| Nothing drafted while a parcel is out | 21.2 | 78 | 3,172 |
| A miss takes back the shelf | 21.3 | 78 | 3,661 |

An empty shelf would leave the page after a failed round empty too, so a miss takes it back. That is for up to four lanes: with 13, one is missed in
nearly every round, and a lone large sender would sign everything twice. The old order took 2,829 drafts.

The credit first counted all that an organizer had for the bucket. With personal texts every column is equally full, and that only put the small
organizers last: their mean wait was 154 s in a replay, against 42 s before, for the same p99. Counting only the alerts in the column halved that, and took
the modelled trickle from 82 s to 74.

## Replays (measured)

An eighth of the city, as in `benches/variants.sh` at commit 7b9b38b. One run each, on a 32-core machine that others kept at a load of 50 to 600, with every
answer right. "Small" is the mean wait for the smaller half of the organizers. Seconds, release 0.1.0 → format 2. The rule that only a
personal text is split to fill a gap came after these runs. With it, the first row's p99 was 65.1 s and the trickle's 84.3 s.

| Workload | p50 | p99 | Last | Small |
| --- | --- | --- | --- | --- |
| Zipf, another seed | 42.6 → 23.2 | 69.1 → 65.2 | 74 → 72 | 29 → 45 |
| Zipf, all marked urgent | 41.6 → 22.8 | 68.5 → 64.9 | 74 → 72 | |
| Equal senders | 39.9 → 31.9 | 73.9 → 71.6 | 78 → 79 | 39 → 32 |
| 60 to 3,000 bytes | 54.3 → 27.2 | 91.8 → 86.3 | 103 → 97 | 44 → 59 |
| Incompressible | 61.3 → 32.7 | 98.3 → 94.3 | 104 → 105 | 52 → 68 |
| Over 30 s | 22.9 → 12.5 | 58.1 → 46.2 | 70 → 63 | 14 → 23 |
| Over 60 s | 4.3 → 3.7 | 26.5 → 16.9 | 41 → 38 | 3.6 → 5.0 |
| Trickle | 50.4 → 46.5 | 143.4 → 85.7 | 193 → 113 | 24 → 38 |
| Personal | 112.8 → 100.5 | 210.3 → 212.8 | 225 → 227 | 42 → 80 |
| One sender, and bystanders | 19.5 → 19.8 | 38.5 → 39.1 | 40 → 41 | 1.5 → 2.3 |
| Not tuned to: 100 organizers, 100 to 800 bytes, over 20 s | 16.3 → 13.2 | 40.4 → 35.6 | 47 → 48 | 11 → 14 |
| Urgent alerts to 20 people each, during a Zipf surge | 14.8 → 4.0 | 55.1 → 13.4 | | |

The whole city on 48 relays, once: p50 23.2 s, p99 64.7 s, the last at 73.9 s, and lone alerts' p99 2.2 s, at the same 2,731 bytes a second.
Three runs of 0.1.0 had given 41 s and 68.1 to 68.4 s.

**The price is paid by small organizers**, whose members are mostly alone in a column. Their mean wait grows by about half, though the last
arrival is about the same. We chose the order because the city's mean wait falls from 40 s to 26, and an urgent alert now passes the surge.

Personal texts gain nothing at the p99, and lose 1%. A first run, which lost 10 rounds to the machine's load, gave 216.8 s. They are also drafted
more often: 14,100 times for a bucket in the model, against 8,500.

## Widths, again (modelled)

With the new order, and waits scaled to the same bytes on the wire. p99 in seconds.

| Page | Zipf | Equal | One sender | 60 to 3,000 B | Incompressible |
| --- | --- | --- | --- | --- | --- |
| **402 × 13** | 65.0 | 70.4 | 36.0 | 85.4 | 92.2 |
| 266 × 19 | 63.4 | 68.5 | 40.1 | 85.1 | 84.5 |
| 307 × 17 | 63.3 | 69.5 | 39.5 | 85.3 | 86.1 |
| 373 × 14 | 64.1 | 71.2 | 37.4 | 86.1 | 96.1 |
| 435 × 12 | 68.3 | 69.5 | 39.3 | 88.9 | 90.0 |
| 402 × 9 and 230 × 7 | 65.9 | 67.1 | 39.8 | 82.8 | 85.1 |
| 470 × 6, 300 × 4 and 210 × 6 | 61.2 | 61.6 | 38.2 | 76.0 | 80.9 |

Narrower columns gain under 3% for Zipf, cost one sender 10%, and give light readers more columns to fetch.

We expected a mix of widths to recover most of the 42 KB of empty room. The best of three mixes gains 6% for Zipf and 12% for equal senders.
The mix must be public and fixed, so it suits one workload only, and the emptiest columns already come after the 99th percentile. The model
also flatters it, by telling an organizer her fate at one width before she offers at the next. It would triple an agent's parcels, and no existing phone
could read such a page. It was not built.

On paper only: a page that fills its four packets has 6% more columns, but the uplink has no room for them. At the same rate, in longer rounds, it gains 0.5%.

## With 16 classes and short records

Tickets and their sliding windows are gone. A column now has one of 15 classes, ties fall at random, and a column that is passed over is offered again unchanged. Own records that
follow a cohort's are new, and so is a column's *worth*: the people who wait for it, shared among the columns that are no use apart. experiments/surge-model, seconds, p50 / p99.

| Order | Zipf | Over 30 s | Trickle | Zipf, keys | Over 30 s, keys | Small organizers' mean, Zipf |
| --- | --- | --- | --- | --- | --- | --- |
| Random | 34 / 53.4 | 15 / 46.6 | 24 / 104.5 | 24 / 54.4 | 8 / 39.9 | 26 |
| Showing before following | 34 / 53.4 | 15 / 46.6 | 24 / 104.5 | 15 / 28.1 | 1.5 / 6.3 | 26 |
| That, and by worth | 17 / 51.1 | 2 / 41.4 | 18 / 111.1 | 2 / 25.4 | 1.4 / 2.4 | 39 |
| That, and by age | 34 / 53.4 | 16 / 30.8 | 32 / 62.9 | 15 / 28.1 | 1.5 / 6.3 | 26 |
| **Both** | 25 / 51.1 | 8 / 31.7 | 30 / 64.4 | 8 / 25.4 | 1.4 / 2.4 | 33 |

Eleven tunings of the two weights all gave Zipf the same p99. Counting worth up to 8 and not 4 took 5 s off the median and added 4 s to small organizers' mean, so it stops at 4.
Rounding classes at random gained nothing. Yielding lanes are gone too, since no organizer may now fill the last four columns of a page.

An alert that has begun now gains two classes: see [timetables.md](timetables.md#the-price).
