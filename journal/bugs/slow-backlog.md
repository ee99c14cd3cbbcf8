# K25: a backlog took far longer than its bytes need

**Found** by a model reading the promises against the brief. **Partly fixed.**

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

Seeds 7 to 12 gave 1.27, 1.14, 1.25, 1.26, 1.26 and 1.26, and ten times the phones 1.22. The last four rows differ by no more than seeds do. Seed 1 is now held to 1.25, where it had 1.5. Other seeds are the expected failure `slow-backlog`.

Behind a few large networks a relay's fill does not fall when phones leave, so at first it shed them without end. The correction now needs a median fill of a half.

**What is left.** The 1.5% of the link that a relay leaves unused is 9% of the spare room, and handshakes take about 4%. The relay that was silent stands partly idle for half a minute after it is back, which is about 10%:
a phone that is asked to move picks its next relay at random. Having a phone with a backlog go back to its first choice four times as soon, or ten, gained 1 to 3 s of 135 and was undone: seeds 8 and 10 stayed at 1.30 and 1.27. A `Move` that names an idle relay was not tried.

An alert that [began over three pages before](scattered-alerts.md) a crowd's return waits for the backlog too.
