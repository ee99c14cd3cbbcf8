# Phones that come back in mid-surge

## The problem, and how we knew

On 48 machines, a third of the phones came back 20 s into a surge. Of the 94,123 alerts that were saved after that, 4,947 took over 10 s, and the slowest 51 s. An alert is several columns, and is saved with the last.
The earlier ones lay in the backlog, which comes at 4 s a page, and no phone may say which page it needs.

For 4,705, someone else's record had been saved before the return, so the text was older. We had called the other 242 unexplained, but a bundle or a tail is published without saving anyone. In 144 the first save was of more records than a head
holds, so bundles had gone before it. In 70 it came within 1.5 s of the return, when a phone may not have dialled yet. The last 28 had it within 6 s, and we take them for tails, but did not keep the pages to prove it.

[any-relay.md](any-relay.md) had weighed two cures, each by itself. Repeating the text with every column costs half as many bytes again, and no queue can send a whole backlog early. Together they are cheap:
agents keep an alert within K pages before its last, and relays hurry only K pages.

## Choosing K

A page for a third of the phones takes 0.57 s of the link, and the spare room pays back 0.14 s a second. A handshake is 0.4 page. So by 8 s after the return, new pages lag by 0.8 s for K = 3, 1.4 s for 4 and 2.0 s for 5, and
by more on the fuller relays. A lag of 1.5 s lowers the pace, and phones move at 4 s. We expected the agents' side to need K = 5. It needs 3.

## The agents' side

experiments/surge-model reads every notification again from later and later pages, to find its **span**: how far before the page that saved it a reader must start. Lists, 16 buckets, 37,404 notifications.

| Rule | p99, s | Columns | Span over 3 | Over 4 |
| --- | --- | --- | --- | --- |
| As it was | 44.0 | 502 | 3,363 | 2,049 |
| From its third page, a begun alert goes just behind a fresh urgent one | 44.0 | 502 | 3,263 | 2,099 |
| Only this: a new head when the last is over 3 pages back | 44.0 | 503 | 219 | 146 |
| Both, with 4 pages | 44.0 | 503 | 1,209 | 0 |
| Both | 44.0 | 503 | 72 | 0 |
| Both, with 2 pages | 44.2 | 504 | 75 | 0 |
| Both, and whatever is still too far goes again | 44.2 | 504 | 0 | 0 |

Nearly all long spans belong to the two or three longest lists, so a column or two in a bucket mends them. **Sending again without a limit feeds on itself**, as we feared. Merged texts went from 89 s to 124.
A two-column alert whose tries were ten pages apart took five columns. With 30% of rounds lost and receipts late, even single near misses filled one page too many. So only one near miss goes again, never after a lost round, and a text is repeated only after six times its own columns.

The price of what we built, with its limits:

| Load; buckets | p99 before; after, s | Span over 3, before; after |
| --- | --- | --- |
| Lists; 32 | 44.3; 44.5 | 8.3%; none of 75,000 |
| Standing groups; 8 | 23.2; 23.2 | See the end |
| Lists, all urgent; 8 | 43.9; 44.2 | 55%; 0.4% |
| One sender's list; 8 | 74.9; 76.7 | 92%; none |
| Merged texts; 4 | 88.9; 89.9 | 45%; 19% |
| Texts of 60 to 3,000 bytes; 4 | 66.4; 66.4 | 12%; 2.5% |

**Urgent alerts had no protection at all**, since all reach the top class within seconds, and begun ones could gain nothing. In a surge that is all urgent, 55% of spans were over 3. The rest of an urgent alert now has
a class of its own. We first freed it by merging two middle classes, which put spare columns level with following records. The two that are merged now are reached only by urgent alerts, and by others after a minute.

**The model drafts later than an agent does.** An agent signs her next columns before the last receipt, and those that are passed over wait. So in the first replay, 14 of 962 alerts were still late, all from two vouchers' columns
that had been signed for a head four pages back. Such a draft is now taken back. Writing that, we found that a voucher could be lost under one head and saved under the next, and be counted by the first. It is now counted by both.

Signing vouchers early, so that no bundle waits long for its own, gained nothing with 100 organizers. That is `early-vouchers.patch`.

## The relays' side

The city's simulation now counts a page as read only with the three before it. *Night* is a third back from a night away, on 12 relays with 2,400 phones. Longest waits, in seconds.

| The lead-in | Night: those who stayed | Those who returned | A third return and one of 12 is silent: late |
| --- | --- | --- | --- |
| None | 1.0 | 21.5 | |
| Three pages, 2.5 s apart, queued as new pages | 2.1 | 11.4 | |
| Only those that an alert can need, due by 6 s after the return | 2.1 | 9.4 | 2 |
| That, and the phone's own new pages yield for 1 s; for 4 s | 1.9; 1.3 | 8.2; 9.7 | 6; 72 |
| Due by 8 s, and then ahead of new pages | 2.2 | 7.8 | 0 |
| **That, and its own new pages yield for 1.5 s** | 1.7 | 7.9 | 0 |

With 48 relays and 24,000 phones, 5,495 pages were late with no lead-in. The first version lowered the pace, so a relay now takes up to 1.5 s of lag that lead-ins have caused off what it reports.
A phone that changed relay lost the rest of its lead-in, so a feed that names missing pages gets a longer one. A phone that polls asks for its own, and requests for the newest eight pages now wait as new pages do.

The price is that those who stayed have their pages about a second later for 15 s.

## Dozing phones

A dozing phone reads only backlog. A client that asks for just the spare room looks like a carrier's shared address, so it kept its place ahead of backlog. We cannot tell those two apart, nor a dozing phone from one that was away.
But dozing phones come evenly and a crowd comes once. So a relay keeps room for the backlog that has been asked for in three quarters of the last two minutes. A carrier loses nothing by that, since the link was sized for dozing phones too.

| 12 relays and 12,000 phones, a tenth dozing; the client has on each relay | Dozing phones' pages that were late, of 78,000 |
| --- | --- |
| 150 feeds, which just fit, before | 7,952 |
| 150; 220; 500 feeds | 0; 5; 0 |
| 70; 500 pulls | 10; 22 |

Those few were at most 1.4 s over. The client begins a minute after the phones, when the relay has seen only their first, short sleeps, which may be why.

Beside a returning third, dozing phones waited for minutes behind the crowd. Putting the backlog of feeds under 10 s old first took their late pages from 7,394 to 2,072. But with a silent relay and no crowd it raised them from 124 to 293, since
a phone that just missed its 10 s then waited behind all who came later. So a feed keeps its place for 30 s.

## A greedy client stopped the rounds

On real processes, a client with 130 connections to each relay, half of them pulling, made the shards lose about half of their rounds from early in the surge, with or without the changes above. The simulation has no packets, and never showed it.
TCP was sending 5.7% of its segments again, on a network that loses 1%. The dispatcher does not count those, so we infer that once the link's queue is full it stays full, for as long as someone takes all the room. The link now idles for half of what such
a network takes. The same run then lost none of 431 rounds and had no alert late. Dozing phones waited at most 59 s, and one light reader 32 s.

Counting what each socket sends again would be the whole cure, and would cover honest backlog too. We did not build it.

**Light readers seemed to starve beside a larger client.** With 300 connections to each relay, they were shown 3 of their 434 alerts. With only light readers, 550 of 600 were late, against 1 before the day's changes.
The replay's client shared its address with the relays' links to each other. [The review](returning-phones-review.md) has the proof.

## When all relays restart

A phone whose pages were 4 s overdue asked three replicas for their heads, even with no feed. That was most of the handshakes. [city-simulation.md](city-simulation.md) had left it in, because a phone that every follower refuses must find the replicas.
It now sends every second dial for a feed to a replica. In the simulation a relay's most connections fell from 1,562 to 469. With 48 relays and 24,000 phones, 1 page of 1.7 million was still late, against 3.

## A hidden page under a budget

The checker found an alert 10.1 s late behind a follower that was cut off. A page was due only after the resting gap of three rounds, and the phone then allowed 4 s more, although the pace was full. The gap now counts towards the 4 s.
With a relay that hides pages, the simulation had 204 late and a longest wait of 11.4 s, and now none and 8.4 s.

## The run with mixed readers that had no verdict

It was the script. On all 11 machines the count of phones that were behind fell by seven a second, as dozing phones woke in turn, and stopped 45 s into their 60 s with a quarter left. The relays had been stopped by then.
`benches/machine.sh` now keeps a relay up until nothing has been asked of it for 90 s.

## On real processes

8 relays, 8 buckets, 100 organizers and 4,000 live phones, with `--lossy --full-uplinks --cold` on an 8-core machine. One run each, with every answer right. The later build has other changes too.

| Case | Before | After |
| --- | --- | --- |
| A third return 10 s into the surge: alerts saved after that which took over 10 s; the longest | 35 of 890; 23.7 s | 5 of 932; 17.4 s |
| The same: the longest for those who stayed | 1.2 s | 2.3 s |
| 300 organizers, and a third return 20 s into the surge. 15 of 416 rounds left no page | | None of 609; 8.7 s |
| Three relays silent for 35 s, which leaves two shards without a majority, with 2,000 phones: p99; the longest from saved to shown | | 72.6 s; 2.7 s |
| A tenth each polling, dozing and reading lightly, of 3,000: the longest for streams; polls; light; dozing | No verdict | 0.6; 0.6; 13.6; 60.6 s |
| All relays down for 5 s: dials in the next 6 s; late alerts | 23,838; none | 9,492; none |

The five were one alert to about 60 people, whose bundles and vouchers were over three pages apart. With 100 organizers, a dozen long lists begin in the first page, and four pages cannot hold them all.

## On 48 machines, 170 were still late

Commit a28d04d ran with 240,000 live phones, 150 Mbit/s a relay and the lossy network. A third returned 20 s into the surge, as one relay fell silent. Of their 36,125 alerts that were saved after that,
170 took over 10 s, and the slowest 23 s. All 170 were saved within 6 s of the return, each for a different phone. Seven relays reported half the pace 9 to 10 s after it. **The cures below are on the branch `leadin`, not in this release.**

The city's simulation had none late, because it differed from the run in two ways. Adding either one makes pages late.

- **Phones shared 60 addresses.** The queue counts a network as one phone, so a lead-in's 4 s of priority passed only about four of its network's pages. The largest networks also bore all of a link's lag.
- **Phones dialled late.** The phones' machines made 35,414 dials in the first second and 26,508 in the next, for 80,000 that returned. A relay takes a return to be 0.5 s before the dial, so a later phone's lead-in can be a page
  short, and that page comes as backlog. Of the 170, 44 were in a page that others had read just before the return, and whose receipt came after it.

Most recipients of the same columns were in time, so we suspect the phones' side more than long spans. The run kept no record of each phone's dials, so we cannot split the 170 among the causes, or rule out a few spans over 3.

We tried five changes, each on top of those before:

1. For new pages, a network counts once for each feed, up to a thirty-second of the link.
2. A handshake's time counts until its end, and not only its wait for the uplink.
3. The lag that a relay reports leaves out the time that a page yields, and is a mean for a shared address.
4. Phones of a crowd count as back since its first ones dialled, up to 3 s earlier.
5. A new page yields for 1.5 s from its publication, and an older one passes others. A traced phone that was behind had yielded anew for each page, and never caught up.

Late pages of those who returned, in `third-returns` with 16 relays, 16,000 phones and one seed:

| Relays' rules | 60 networks | That, and dials over 2.5 s | Rounds skipped, of 736 |
| --- | --- | --- | --- |
| As released | 89 | 2,090 | 0; 0 |
| Changes 1 and 2, and the first half of 3 | 0 | 1,734 | 4; 0 |
| That, and every return taken to be 2.5 s before the dial | Not run | 0 | 21 |
| The same with 2.7 s, and due times that count from the first new page | 44 | 0 | 27; 20 |
| Changes 1 to 4 | 0 | 0 | 0; 0 |

At the run's size: 48 relays, 48 buckets, 240,000 phones, 60 networks and dials over 2.5 s, until 26 s after the return. Every page counts as having a span of 3, so far more are late than alerts were.
No round was skipped, and the surge's p99 so far was 45.2 s in each.

| Relays' rules | Those who returned: late, of 1.19 million; the longest | The longest for those who stayed |
| --- | --- | --- |
| As released | 32,310; 26 s, when the run ended | 3.9 s |
| Changes 1 to 4 | 0; 8.4 s | 2.8 s |

One silent relay of 12 is harder. Totals for six seeds, as late pages of those who returned; of those who stayed; skipped rounds:

| Relays' rules | 2,400 phones, each its own network | 4,800 in 30 networks | That, and dials over 2.5 s |
| --- | --- | --- | --- |
| As released | 52; 0; 16 | 336; 7; 0 | 4,057; 26; 0 |
| Changes 1 to 4 | 215; 0; 18 | 2; 0; 30 | 1; 0; 24 |
| Changes 1 to 5 | 0; 0; 15 | 0; 0; 18 | 0; 0; 39 |
| Those, but no older page passes others | 0; 0; 15 | 0; 0; 45 | 1; 0; 27 |
| Changes 1 to 5, yielding for 2.5 s | 7; 0; 16 | 0; 0; 51 | 1; 0; 45 |

So the released rules are late there too, on seeds that the tests do not use. A healthy surge with 30 networks has a p99 of 46.2 s with or without the changes.

What remains:

- With all five, two of the city's tests miss their limits. Those who stayed wait up to 2.12 s beside a night's backlog, against 2 s, and phones up to 3.06 s beside greedy feeds, against 3 s. Both pass without change 5, but then two other tests have 1 and 2 late pages.
- With shared addresses and one of 12 silent, the pace now falls for some rounds. Excusing 2.5 s of lag in place of 1.5 changed nothing.
- Change 1 lets one client keep up to about a sixteenth of the link level with others' new pages. No test has a client of just that size.
- None of it has run on real processes.

The five changes were kept as a patch, which [bugs/returning-phones-late.md](bugs/returning-phones-late.md) finishes. With all five, the simulation at the run's size had no late page, and a longest wait of 8.4 s. They are not in the product, since two of the city's tests fail with them and they have not run on real processes. The patch leaves docs/relay.md to be rewritten.

## What cannot be had

- **Any span at all.** The longest text is over 20 columns, which takes two lanes 11 pages. For a third of the phones, 11 pages are 6.3 s of the link, and for all of them 19 s.
- **Any crowd.** Three pages and a handshake for every phone are 5.8 s of the link, so phones move and the pace falls. With one of 12 relays silent, half of the phones returning left 566 pages late, before lead-ins went ahead of new pages.
- **Following records.** A member's own record comes half a minute after the cohort's has shown the alert, and 76% have a span over 6. Bringing each with its text is a column more for each of about 250 organizers, or 23 s more of full pages.
  By then the backlog has brought most of those alerts anyway.
- **Surges that last.** After 43 s, full columns have the class that a begun alert may reach. With pages of half the size, 8% of spans were over 3, against 17% before.
