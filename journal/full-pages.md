# No relay can fill a page, or choose who competes for it

This is the relays' half of the change. [timetables.md](timetables.md) has the agents'. All figures are from `testbed/simulation`, which runs the
product's cores under a seeded clock. A language model wrote the attacks and the defences, and
[another tried to break them](full-pages-review.md).

## The problem

A column gets in unless its page is full, so whoever can recognise one column learns something of the others. Release 0.3.0 let one organizer
take 16 columns of 20, and let one relay pile up the others' columns and choose whose competed. [round-review.md](round-review.md) has the first
nine breaks with that cause. Three more were reproduced before anything was measured against them. The tests in `breaks.rs` plant 0.3.0's rules in today's code.

| | The altered relay | 0.3.0's rules | Now |
| --- | --- | --- | --- |
| 10 | A leader loses two rounds, publishes one that X missed, loses one more, and then every tenth. X has no credit left, and the others have | X was in 0 of 44 pages, and her alert was never saved | In 45 of 45 |
| | It locks two more out as padding, and counts its organizer's columns | Twin runs with X or another as the sender differed 4 times in 4 | Identical |
| 11 | A follower seats a rival committee that takes a helper from the leader's, and casts the doomed one's second invite to four agents | Exactly those were absent in 8 tries of 8, and one round named the sender 4 times in 4 | It gets no page |
| 12 | As 10, with only a member's key. X's pending alert to the operator goes missing whenever X's lanes are busy | It showed 4 of X's 4 urgent lists, and none of another's | Identical. Losing every page holds the alert for 10 s, and costs the relay the lead |

## Three tenths of a page

The committee cuts lanes, so an existing federation follows as soon as it upgrades. Founding lists no more than would count, unless the federation
is on a rota, where nothing is chosen and nothing leaks.

Short uplinks used to shrink pages to as little as half, which a stranger could cause. They now skip rounds. A round's turn is its number plus the
shard's, and turns are skipped in bit-reversed order. That spreads them evenly, takes only odd ones down to 50%, and makes a lower percentage skip
all that a higher one does, so a majority vote of the candidates follows their median. The page's size goes by the most that any seat said. The same
rule for skipping would have let one seat veto it.

## One committee or none

The rule as designed: the leader signs the duty, helpers sit only until T − ⅜R and tell all candidates, and one that hears of two duties stops. It closes
break 11. By itself it would also have given any follower a way to stop every round for ever, by signing a rival each time, while the replicas blamed one honest leader after another.
Three additions deal with that, and with honest changes of leader.

| Addition | Why |
| --- | --- |
| Only a helper's word makes a duty count as seated | A replica can sign a duty that nobody sat on. With one liar, either its signer or the helper that passes it on is honest |
| Replicas tell the candidates who leads, and a helper refuses a leader whom a majority does not follow | The follower then gets no helper. In 8 tries the shard went on publishing while it kept trying. With these messages lost, both committees stop, so privacy does not rest on them |
| A new leader that has heard of a duty seats none, and the old one passes its signed pages on | The attestation shows which replica led the committee, and any replica can propose it. Eight handovers at trips of 20 to 160 ms lost no round |

I considered a certificate of leadership, signed by a majority of replicas. It fails closed, so every late message would cost a round, and the
rule above does not need it for safety.

## A leader that publishes nothing

A leader used to resign by itself after three lost rounds, which an altered one does not do. That rule is gone. Every replica now times the leader, the
leader included, so there is one mechanism. What each detail is for:

- **Certified pages count, not commits.** A leader can commit to two followers and keep its signature.
- **Time adds up for each leader since the last page.** Otherwise a liar could hand over and take the lead back to reset it.
- **A follower acts only with a majority.** One that ignored its leader alone would drop out of the quorum because of its own bad link.
- **The wait grows, and only two stay passed over.** When nobody can publish, elections only add load.

A leader that publishes one round in four keeps its post. It cannot hold a new alert that way, since that is in eight pages running.

## Rounds that were held back

On a rota, a leader could keep 16 rounds, with a stolen laptop's alerts in them, and publish them after the revocation. The test publishes 16 of 16 without the fix, and none with it.

Refusing every old round would stop a shard whose followers are merely late, and would lose a committed round after an outage. Voiding old
rounds when they are applied would need the time in the log, where the leader writes it. What a follower can know is whether a majority lacks the entry, from
the reports that it already gets each second. Then the entry is not committed, and refusing it is no different from losing a message.

## Relays that go silent

Five of 48 were cut off at once, in 20 runs with trips of 20 to 40 ms and 1% loss. Of 960 shards, 321 lost one round, 9 lost two, and none more. Of 1,920 lone alerts sent from
4 s before the fault to 8 s after, half were shown in 1.6 s, 99% in 4.4 s and all in 5.9 s. The agents there have two lanes, and there are only two of them.

## Relays short of processor time

On a crowded host, release 0.3.0 began every round, finished none in time, and changed leaders 300 times a minute. The simulation gives each of 8 relays a queue and a speed. The full pace needs about 110 frames a second.

My first design had no throttle. The leader seats only helpers that answered fast enough for the duty to arrive, and I expected that to shed load by itself. It did
not. A round's work comes a second and a half after it is admitted, so an empty queue admits more than can finish, and everything in flight then expires together.

| Frames a second | The most that could be published | With the throttle | Without |
| --- | --- | --- | --- |
| 150 | 100% | 100%, no new leaders in a minute | |
| 80 | 73% | 47%, 5 | |
| 40 | 36% | 22%, 11 | 2%, 40 |

Real processes agree. In a replay with 12 relays and 150 agents on an 8-core machine, the relays were confined for 70 s to as many cores as gave them under two fifths of what they had been
using. In the first minute release 0.3.0 published 1% of its rounds. A development build with the throttle published 30%, and 5% when it had one fifth. That is one run each, before the recovery below was at its present speed.

The throttle's signal had to tell a slow committee from one with a dead seat, or five deaths would slow the whole federation. An expired round is both. A
message that arrives late is only the first, since a committee with a dead seat falls silent. Timer lateness was the other candidate, and misses queues in the kernel and on the link.

It first recovered by 3 points a round, which kept 54% and 24% above. On real processes that left a third of the rounds skipped 40 s after the strain had gone. Doubling
while all committees are quick brings the full pace back within 14 s in the simulation, and costs three points under lasting strain.

The throttle gave a liar something new, which I found by attacking it. In a federation of five, a helper that held its messages until T + 1¼R failed no round, so was never passed
over, and made the others skip five rounds in six. A committee that crawls now counts against its helpers as a failure does, and the other shards then publish every round.
A leader could do the same, which [the review](full-pages-review.md) found and mended.

## The twins

The search climbs towards schedules that put the most honest columns in one round. Pages are compared up to the first round in which timetables hold over 14 columns.

| Rules | Seeds, of five schedules each | Caught |
| --- | --- | --- |
| Today's | 60: 34,488 of 41,430 pages compared, with up to 14 honest columns in a round | None |
| Release 0.3.0's | 20 | 19 |
| Today's, but a try in every round | 20 | 12 |

My first workload was heavier, and its timetables always held over 14, so the claim said nothing and the test could not fail. The controls showed that. In those runs the twins
differed exactly when 15 or more columns were offered to a page that was made.

## What is not in the core

`crates/relay-core` decides rounds, the pace, the budget's turns and which receipt is due. Admitting a link, limiting its frames, passing on directories and telling an agent that a
replica cannot be followed are still in the process's `mesh/`, and the simulation has none of them.

## An old fault that turned up

In `lantern check altered`, a few rounds in a thousand hung with all four seats alive, under release 0.3.0 too. The checker's organizer offers at her first invite. A helper then passed her
columns to one that had not yet sat, which dropped them and later waited for them. So any organizer could stop rounds. Helpers now pass nothing on until the seats have compared their keys.
