# A thin link at the light pace

## The problem

An organizer of 600,000 must upload 8 Mbit/s, and may have one. At the whole pace she offers fewer lanes. Here each column is some members' only channel, so they must take turns, by a rule that ignores what is in them.

Each shard has a cursor that goes round her channels. It counts quarters of a channel, since most organizers have one, and could otherwise upload no less than 0.1 Mbit/s. [The rule for lanes](thin-links.md) says how many quarters.

## What was tried

The figures are from the model in `crates/sending/tests/agent/channels.rs`: the real links' code, 48 shards, one queue for her uplink, and rounds that close 250 ms after the offer time.
Each is the kbit/s of columns published, in successive spans of 20 s from her start. None of these was run on a shaped link.

| 74 channels on 1,000 kbit/s | |
| --- | --- |
| Halve when offers are late, and try a quarter more when calm | 0, 0, 0, 0, 0, 0, 0, 20, 45, 109, 176, 270, 456, 738, 826 |
| Also measure what the links deliver, fall to half of that, and then double | 0, 0, 604, 671, 678, 788, 835 |
| Chosen: fall to a quarter, count only offers that went, and start offers half a round early | 0, 285, 589, 679, 708, 913, 835 |

Halving finds the rate, but by then her links hold two minutes of stale offers, and each new one is late behind them. Falling to half failed on 300 kbit/s, where nothing was published in 280 s.
The chosen rule starts there after 60 s. With six shards, one channel and 100 kbit/s, nothing was published until offers started early, since one did not pass in 250 ms.

An outage of a few seconds looks like a link that carries nothing. So if the queue then goes at once she takes her channels back. After outages of 1.5, 3 and 30 s the second page was whole again.
After one of 9 s, 74 channels ran at half to three quarters for five pages.

Doubling after every drained queue was tried too. It overshot a link of 64 kbit/s again and again, which then carried 26 where it had carried 52.

## A link with half the room

That rule acts when under a third is delivered, so a link of 3,000 kbit/s did worse than one of 1,000. She now also falls when a quarter is left undelivered in two rounds running, and relays call her offers late.
These are the percent of the link that published columns used, in spans of 20 s, in the same model.

| She falls to this much of what was delivered | 3,000 kbit/s | 4,000 | 5,000 |
| --- | --- | --- | --- |
| Without this rule | 1, 0, 0, 0, 29 | 1, 0, 0, 18, 28 | 5, 23, 28, 48, 85 |
| A quarter | 8, 32, 97, 94, 97 | 12, 33, 48, 37, 48 | 16, 33, 74, 96, 100 |
| Chosen: three eighths | 10, 49, 76, 71, 92 | 17, 49, 76, 71, 93 | 21, 50, 77, 72, 93 |
| Half | 5, 23, 78, 94, 97 | 14, 33, 48, 37, 48 | 26, 67, 58, 97, 101 |

Doubling a quarter or a half lands on the link's very limit, where a try may go either way.

On real processes, an organizer with room for 150,000 had 12 relays and a link shaped to 1,000 kbit/s. She sent 600 letters to 1,500 people, and an urgent list every 10 s.
Without the rule 940 were saved after 133 s, and with it all after 116 s. That is one run each of a debug build.

## What is left

- A try that is only just too much is noticed late, and can then cost most of a minute: 3 channels on 200 kbit/s fell from 87% to 12%.
- An offer that takes over 1.25 s to pass is always late. With six shards and 50 kbit/s, nothing is published.
- She learns the rate afresh at each start.

## The rule since 0.8.0: only her own queue counts

The rules above took a relay's word that an offer was late. So [a stall of her own computer](bugs/thin-after-a-stall.md) cost her channels for minutes, [her own surge](bugs/busy-host-shows-who-sends.md) could do so in public, and [a slow leader](bugs/slow-relay-starves-thin-agent.md) hid a link that really was thin.
The new rule times each offer until its link has delivered it, and counts only time in which her thread ran. It replaces halving, tries, their doubling waits, the three special cases for outages, and the input from receipts.

These are the percent of the link that published columns used, in the same model and in spans of 20 s.

| Shards; channels; kbit/s | Before | Now |
| --- | --- | --- |
| 48; 74; 1,000 | 0, 29, 59, 68, 71, 91, 84 | 17, 95, 96, 92, 97, 94, 90 |
| 48; 74; 300 | Nothing for 60 s | 0, 0, 66, 94, 90, 91, 93 |
| 48; 74; 3,000 | 10, 49, 76, 71, 92 | 48, 98, 92, 97, 92 |
| 48; 74; 4,000 | 17, 49, 76, 71, 93 | 47, 99, 93, 97, 97 |
| 48; 74; 5,000 | 21, 50, 77, 72, 93 | 42, 96, 95, 96, 94 |
| 48; 3; 200 | 87, and 12 after a try | 34, and then 86 to 93 |
| 48; 1; 64 | 81 | 18, and then 77 to 87 |
| 6; 1; 50 | Something | 20 to 55 |

What was tried on the way:

| Version | What happened |
| --- | --- |
| A jam is when no offer gets through in time | Dropped on paper. A router that drops packets lets many small offers through, however full it is |
| Judge a rise by the median wait of the whole last page, and double it up to the whole share | 74 channels on 1,000 kbit/s swung between 8% and 78%. The queue was seen a page late, and a look in the millisecond of an offer's leaving took that offer for delivered |
| The newest nine offers, and steps of up to a half | 99% there, with a queue that stood. But 3 channels on 200 kbit/s swung between 52% and 92% |
| Also fall to what was delivered when the queue grows | 86 to 95% for those 3, at a cost of about 5 points on the wide ones. One channel on 64 kbit/s still swung between 27% and 83% |
| Chosen: also round up from three quarters of a part, and rise by one part at most when there are few | The table |

Three things took more than the model showed.

- **TCP hid its queue.** The kernel takes 32 KiB for each link, and a proxy takes more, so a link on TCP seemed to deliver at once. An agent's link now sends an echo after each offer that goes by TCP, and counts the offer as queued until the answer.
- **One shard has no queue.** Its one offer passes before the next is made, and is late all the same. So each offer must pass in half a round, whatever the link carries in a page.
- **A turn on a rota is a burst.** The rule counted her offers of the last page, and between two turns it found none. With one turn in eight rounds, and a link of half what a turn takes, she kept all 8 lanes, and the last shards' offers waited 1.6 to 2 s in every turn. A second reader had asked for that test. Now the last burst must be through half a round after its last offer has left.
- **One slow path** is rightly left out of the judgement of her whole link, and then starved that leader's shards. Each leader's path has the same rule of its own.

What is left:

- Offers to a relay that says it stands still for over 0.8 s are no samples. If every leader says so, she does not find a thin link.
- The limit of 1.25 s does not shrink with the round. With rounds of a second or less and few shards, an offer can be late and not overdue.
- An agent that starts with many times what her link carries fills it for 2 s first. On 300 kbit/s, 74 channels then take 40 s to drain.
