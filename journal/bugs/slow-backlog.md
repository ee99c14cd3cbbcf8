# K25: a backlog took far longer than its bytes need

**Found** by a model reading the promises against the requirements. **Partly fixed.**

A backlog that the link can carry now comes within 10 s: see [dozing-phones-late.md](dozing-phones-late.md). A crowd's cannot. When a third miss a minute, 25,752 pages need 140 s of all the room that new pages leave.

**Cause of the excess.** Relays evened out their fills but not what they owed, so the last finished long after the first. **Fix:** a relay's load now says what it owes, and one that owes more than the median keeps more room.
That adds a field to the end of a pong and to `load` in a relay's status. 0.4.0 ignores it, and counts as owing nothing.

| A third return, and one relay of 12 is silent | Time over the floor, on seeds 1, 2, ... |
| --- | --- |
| Before | 1.38 |
| The new lead-ins and moves | 1.34, 1.31, 1.29 |
| The largest backlog moves first | 1.38, 1.35. With faster moves, seed 1 was not done at 1.54 |
| What is owed counts, over at least 30 s | 1.29, 1.15, 1.23 |
| That, moving at 1% above the median, not 0.5 | 1.22, 1.17, 1.26, 1.27, 1.31 |
| The same over at least 15 s | 1.19, 1.18, 1.27, 1.20, 1.28 |
| At 1.5%, and twice the correction | 1.16, 1.20, 1.26, 1.28, 1.23 |
| **At 0.5%, over at least 10 s** | 1.19, 1.15, 1.23, 1.23, 1.28 |

Seeds 7 to 12 gave 1.27, 1.14, 1.25, 1.26, 1.26 and 1.26, and ten times the phones 1.22. The last four rows differ by no more than seeds do. Seed 1 is now held to 1.25, where it had 1.5.

Behind a few large networks a relay's fill does not fall when phones leave, so at first it shed them without end. The correction now needs a median fill of a half.

Having a phone with a backlog go back to its first choice four times as soon, or ten, gained 1 to 3 s of 135 and was undone.

**A second cause.** Relays compared themselves with the median, which one idle relay does not move. So one that was back, or had finished, stood partly idle for up to a minute. **Fix:** while most relays owe 2 s of their links, they aim lower by the room of those that owe nothing, up to 2.5%.

| Time over the floor, on seeds 8; 10; 11 | |
| --- | --- |
| Before | 1.31; 1.28; 1.26 |
| Phones with the most backlog move while any relay is idle. It skipped rounds | 1.21; 1.28; 1.20 |
| Aiming up to 1% lower | 1.19; 1.23; 1.22 |
| **Up to 2.5%** | 1.19; 1.20; 1.17 |
| Up to 6% | 1.19; 1.19; 1.17 |

It costs 100 to 600 more handshakes among 2,400 phones. Seeds 1 to 12 now all keep 1.25, in `a_backlog_takes_at_most_a_quarter_more_*` and the test before it. A `Move` that names an idle relay was not built: a relay that claimed to be empty would be shown more phones.

**What is left is mostly bytes.** New pages take 1.66 s of every 2 s of the links. One page for a third of the phones takes 0.55 s, so their 30 take 16.5 s even if no new page were sent, and 97 s of the 17% that is spare. No order makes that 10 s.
The pace would have to fall until new pages take a third of the links, which makes every surge 2.5 times as long. Of the fifth on top, 9 points are the 1.5% of a link that a relay leaves for packets sent again, and about 4 are handshakes.

`a_third_that_missed_a_minute_have_it_within_10_s` is expected to fail.

An alert that [began over three pages before](scattered-alerts.md) a crowd's return waits for the backlog too.
