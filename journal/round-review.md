# A review of the committee's privacy argument

A language model that wrote none of the code made this review, in under an hour, of commit 7eea326. No human expert has checked it.

The claim under review: one altered relay, whose operator also holds members' keys and an organizer's, learns only the page and
whether her own columns got in. The method was to read the committee, the round, the send path and the replica's check of
attestations, and to try each plausible break as an altered relay in the simulation. The attempts that failed, and two that show what remains, are in
`testbed/simulation/tests/rounds/review.rs`. Nothing ran on real links, and no timing was measured.

**The secret sharing held. What broke is the control of its inputs.** A page tells an organizer how many columns were ahead of hers.
That is a small leak only while she can neither choose whose offers count nor ask again and again, and one relay could do both.

## What broke

All five were reproduced, the first four with seven relays, four organizers and one shard. All have been fixed, the third in another way than
proposed, and so have the false abort and the rota's late offers below: see journal/committee.md. The review's tests of them are in `exclusion.rs`.

| | Rule | The altered relay | Result | Proposed fix |
| --- | --- | --- | --- | --- |
| 1 | 5 | A helper holds its comparison of keys from one honest helper until offers close, so only one honest helper invites. Its own invite is then the second, for the agents that it likes | 11 pages in 20 rounds lacked the chosen agent. As leader, it made 9 pages of 9 empty | Invite on taking the seat |
| 2 | 4 | A leader reads and loses three pages. Nobody offers in the fourth round, so it publishes that page of filler, whose receipt renews its credit | 25 offers in 40 rounds, where the rule allows 7. A lone alert was never saved | Only a receipt for a duty that she answered renews credit |
| 3 | 5 | A leader sends entries to two followers and keeps its signatures to itself, so it alone has certificates. Agents that it gives no receipts run out of credit | 22 pages in 30 rounds lacked the chosen agent. The others had receipts that no honest replica could give | Followers take no more rounds while two lack certificates, which bounds it. Agents passing receipts on would close it |
| 4 | | A seat aborts after the invites, and the honest seats then call every offer late | 12 such answers in 3 rounds. Two for one offer count towards halving an agent's lanes | Answer that the round failed |
| 5 | | None: a directory has 32,580 lanes or more in shards of one bucket | With 32,640 it passed the check of lanes, and a seat panicked, since 181 × 182 is past 2¹⁵ | Lower the limit to 32,580 |

The first and third have one cause. "Two relays said so, and one is honest" proves that a thing is true. It does not prove that every
agent has heard it. The liar lets one honest relay speak, or none, and then casts the deciding vote for each agent.

## What an altered relay can still do

| It can | Evidence |
| --- | --- |
| As leader, delay the receipts and tell one agent that the round failed. She alone offers her columns again, so it chooses whose load is in the next page | A test: her alert is published twice, and another's once |
| As a follower, read a page in the Raft entry before it is published. So the leader is not the only one that can | A test. Losing the page as well needs it to win an election in time, which was not tried |
| Stall a quiet bucket until more than four columns wait. An organizer with all but four lanes then counts each new one, so the figures for a quiet bucket do not bound an altered leader. Its one round in ten is enough | On paper |
| As leader, seat two committees from seven candidates, the preferred one so late that only near agents hear of it in time. That splits agents by distance | On paper: the simulation's links are all alike |
| On a rota, call a chosen agent's offers late without having got them, and so cut her to one lane | On paper |
| Publish pages with no attestation, in a log that came from 0.2.0 or by a snapshot before a shard's first page, until a committee's page is published. Their receipts name no seats, so no column comes back unchanged | On paper |

The argument's adversary also delays all traffic. She can then leave out any agent, so rule 5 and the figure for telling two senders
apart hold only against a relay that does not control the agents' networks.

## What held

| Attempt | Why it fails | Evidence |
| --- | --- | --- |
| A mask or key used twice | A label is the step, with the route's blind seat or a mark for secrets. Each is drawn for one purpose, keys hash the duty, and a lane keeps its row whoever offers | On paper, every draw |
| Seating a helper twice, for two pages of one set of offers | It sits once for a shard and round | A test |
| The fused multiplication and opening | A seat's three terms are under masks from the key that it lacks, which add up to zero | On paper |
| Opening classes while the set of offers is being confirmed | A value and a hash for different sets show only classes under their own rows' masks | On paper |
| Trading a pad for other pages with the same padded hash | Two helpers signed each pad | A test |
| Testing guesses against share 0 | The leader's hash is salted, and each helper lacks a seed | On paper |
| Claiming to lack an offer | The seat is sent only the parts that were its due | On paper |
| Two offers from one agent, with no signature | Each would need two of the three honest reports. Stopping a round takes a collision in 128 bits | On paper |
| Garbled and stale offers, different at each seat | No round was lost in 90, and nothing panicked | A test |
| Recognising part of a lost column in its copy | No run of 8 bytes came twice | A test |
| Traffic that follows real alerts, under lost pages and false aborts | Every frame had the same time, ends and size with and without a surge | A test, which sees a planted delay |

The simulation has no lane limit and no real clock, so the last row does not cover `crates/agent/src/links`. By reading, one thing
there can follow real work: when two offers are due at once, the second's release is timed from the end of the first's making, which can
include up to 5 ms of waiting for the handoff.

## A wrong guess

The review expected the departures in the arithmetic to be the weak places: the pads, the fused opening and the unsigned offers.
None was. The breaks were in the plain code around it: invites, credit and receipts.

## The fixes, reviewed

At commit c3e18cf the first four breaks were fixed, and their tests, in `exclusion.rs`, passed. [committee.md](committee.md#what-the-review-broke)
has the choices. A second pass broke rule 5 twice more.

| | The altered relay | Result | Proposed fix |
| --- | --- | --- | --- |
| 6 | A leader seats two helpers just before the offer time, and the third just after, before it has dropped its promise. That one awaits nobody and closes at once, so the leader's report decides for each agent | 6 of 12 alerts were held back, and none with the seat 10 ms earlier | Take no seat from the offer time on |
| 7 | Credit now needs two replicas, and she follows two. One of them says every three seconds that it is two rounds behind, which keeps its place | 5 pages of 34 lacked her | Follow three. Or take credit from the duty, which all agents hear alike |

Break 7 did not show with a liar that lagged only as each receipt came: it had to time its claims by her offers.

Seating one helper after the offers have reached it fails on paper, but only because the keys that the other helpers deal to it are then lost.
Rule 5 also needs all three honest seats to get her offer. A leader that picks a helper to which she has no link has the deciding report.

## A third pass

On paper, at fee24b0, over the fixes for breaks 6 and 7 and for false aborts. Those three held as reported, and two relatives did not.

| | The altered leader | Outcome |
| --- | --- | --- |
| 8 | Seats an honest helper whose clock is over an eighth of a round ahead. That helper closes as soon as nine offers in ten are in, so the leader's report decides for each of the rest | Fixed: stragglers get their eighth from the arrival of the others. With 20 agents on the lossy network and a clock 400 ms ahead, 3 offers in 30 rounds were late before, and none after |
| 9 | Certifies a page just before the next offer, and delays the receipt to one agent, or shows it early to one. She alone offers copies, or alone does not | **Open**, and stated in the threat model |

Three cheap cures for 9 were worked through, and none closes it.

- **Whole receipts from two replicas** stop the delay, for twice the bytes. Showing a receipt early is as good an attack, and remains.
- **Acting on a receipt only once two replicas have it.** The leader gives its signature to one honest replica, and is then itself the second word for whomever it likes.
- **A secret delay before acting on a receipt** only makes the leader show it earlier.

The fault is that an offer depends on something that agents hear at different times. The cure is for the duty to name the last receipt, and for helpers
to check it and send it with their invites, so that agents act on that one and no later. Two helpers' word is already what makes agents agree on a round. It
changes the duty's format, and costs a round for any receipt that comes after the invites, so it needs its own measurements and review.

That cure was not built. It leaves three more breaks with the same cause, which [full-pages.md](full-pages.md) has, with the rules that replaced credit.
