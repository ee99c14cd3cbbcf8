# T3: lead-ins made new pages lag, and the limits were raised to fit

**Found** by a model reading the history of the tests, and raised again by two models that tested recent changes. On uneven uplinks a page took 3.3 s against a limit of 2.
The dispatcher's tests allowed 5 s and 4 s where they had allowed 2.4 and 3.

**Causes.** Lead-ins passed new pages on a fixed timetable (3, 5.5 and 8 s), although all are needed at one moment, 10 s after the first new page. Until then they shared the spare room with older backlog.
A small relay that drew too many phones shed its oldest, slowly, and kept those whose lead-ins it could not carry. A large network bore all of a link's lag.

**Fix.** A lead-in has one deadline, and spare room goes to lead-ins first. Ten times a second `dispatcher/hurry.rs` lays what is due end to end, as late as it can go, and releases what must begin.
Phones that lack their lead-in are asked to move first, at once and faster. While the link has room, every feed of a network waits as a phone.

The longest wait in the city, in seconds, with 12 relays and 2,400 phones. An indented row is a trial on top of the row above it.

| Rules | Uneven, seeds 1; 2 | Night, those who stayed |
| --- | --- | --- |
| Before | 3.34; 3.26 | 1.68 |
| The old patch for shared addresses | 3.08; 2.54 | 2.00 |
| That, with one deadline and the late plan | 2.44; 2.10 | 2.22 |
| - due at 9.2 s, not 8.8 | 2.50; 2.10 | 2.00 |
| - planning on half the link, not 0.8 | 2.16; 2.22 | 2.16 |
| - own new pages yield for 2.5 s, not 1.5 | 2.50; 2.66 | 1.80 |
| - moves twice as fast | 2.56; 1.92 | 1.80 |
| Handshakes in order, and `Move` sent at once | 2.44; 2.16 | 2.10 |
| - the largest backlog moves first (backlog then piles up on a few relays: 193 s for 178) | 1.58; 1.58 | 2.06 |
| - the oldest that lacks its lead-in moves first | 2.36; 1.58 | 1.82 |
| The latest that lacks it moves first | 1.98; 1.60 | 1.84 |
| That, at 35% of the surplus a second | 1.66; 1.20 | 1.64 |

`uneven_uplinks_add_up` has its 2 s again, and `large_networks_stay_ahead_*` its 3 s. Two controls no longer did as badly as their tests demanded, and were replaced.
Without weights and moves, 52 pages take over 4 s, not 100, so the control must now have 100 over 2 s and some over 4. Without words a crawl now recovers, so the control must crowd a relay with over 1,200 connections, and the real run must not.
A tester judged that looser, and both have their first demands again. The crawl's control must not recover, as well. The uneven one needs 100 pages over 4 s, and runs for 120 s as the real run does, since the harm now comes later: 10 such pages in 60 s, and 803 in 120.

## What stays open, and why it must

In the dispatcher's test all 300 phones share one bucket, so a round takes 1.68 s of the link at once. A third return in the instant in which page 199 is published. An alert in it may begin in page 196, so each
needs four more pages within 10 s: 2.24 s of the link. With five rounds that is 10.64 s, and the fifth round is published at 8 s. So in any order, either some lead-in misses the 10 s or some new page waits 2.64 s.
The old 2.4 s held only because no lead-in was sent. We keep 1.2 s of the 10 for the way, which moves the worst case to the fourth round: 2.92 s measured, for phones that returned. Those who stayed keep 2.4 s.

That case remains the expected failure `lead-ins-lag`. The passing test holds it to 3 s, where it had 5, and now demands page 196, not 197. When the phones return between pages, the lead-in is three pages and all keep 2.4 s
(`phones_that_return_between_pages_*`).
