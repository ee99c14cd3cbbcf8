# Whom a subscriber asks when replicas fail

**Problem.** Saved to shown must stay under 10 s with two of six replicas silent or one lying. A phone can seldom tell who is at fault: a failed check blames one of four, and "that partner is silent" blames one of two. Every wrong guess costs a round trip or a timeout, and 5 kB. With pages every 12 s, a day has only 87 kB to spare beside its answers.

All figures are from the seeded simulation, whose fronts name a silent partner as late as they may, after 3 s.

## One ranking, not one rule for each fault

| Option | Outcome |
| --- | --- |
| A procedure for each case: replace, two pairs, every four, ask directly | Not built. The cases combine: a liar can accuse honest partners until it is in every team that is left |
| Give shares to all six, and drop the slowest | Needs Shamir shares, which the design had set aside |
| **Keep the evidence as it is, and rank all 60 choices of front and team by it** | Chosen. The phone adds sharings until each suspect is left out of one. That gives two disjoint pairs with six replicas, and four teams with one silent, and it also finds the one good team among two liars |

## What failed

| First try | Result | Now |
| --- | --- | --- |
| One front after another, before asking directly | 35.7 s when no replica reached another. Each front took 3 s to say so, and the slow retry for stalled shards came on top | After one stranded front the next gets 1 s, and then all are tried. Under 10 s |
| Doubt falls on the partner who is accused | 10.7 s with two isolated replicas. The first accused three honest ones, so the next teams held both | Each accusation counts against both sides, so one who accuses three comes last |
| "That page has another layout" is believed from any holder of a share | 10.1 s: a lying partner had the phone leave one honest front after another | Only a front's own word counts. A partner who says so is replaced |
| After a failed check, each new sharing goes when its connection is ready | The one at the old front always won, though that front was a suspect | They go together, unless a dial is slow |
| Going back to the first choice of front gives a dial 0.7 s | On a path of 1.5 s it dialled in vain every 70 s | It waits for the dial |
| A wake-up follows, fetches the gap and pauses | 11.05 MB a day at 30 s, more than reading live | One fetch: 10.22 MB |
| A partner that is full is waited for | One liar held up the last minutes' pages for 20 s | It is replaced for the newest 32 pages, and waited for only in a scan, where any other would be as full |

A front gets 3.3 s of silence, where a feed of whole pages gets 1 s. An honest one may be waiting for a partner, and one dead relay would otherwise make the phones of three fronts in five share afresh.

## The time

Whole reads learn the time from certified pages. A subscriber cannot: she must refuse an old key before she has any page, or a front could hand her one that was seized. Fetching a whole page for it costs 110 kB, a third of the day's slack at 4 s and all of it at 12 s.
The median of four dates lets two liars move the clock. So she waits for three dates that agree, which is one more than may be faulty.

## What a subscriber reads in a day

These figures are from `cargo test -p lantern-phone subscribed::costs -- --nocapture`. It simulates the relays and the network, with real frames and assumed sizes for TLS handshakes.

| One or two organizers, 543 channels | TCP payload, both ways |
| --- | --- |
| A day with pages every 4 s | 10.31 MB |
| The same, waking every 30 s | 10.22 MB |
| A day with pages every 12 s | 3.49 MB |
| Eight hours' backlog, which takes 5.4 s on 10 Mbit/s with round trips of 100 ms | 3.3 MB |
