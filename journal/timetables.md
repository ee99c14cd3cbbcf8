# Timetables

## The problem

A column gets in unless its page is full, so whoever can recognise one column learns something of the others when it is. Release 0.3.0 offered whatever was
unsaved in every round. A stall therefore piled up a crowd, and its cure for that, credit, let a leader choose whose crowd it was
([round-review.md](round-review.md)). Twelve breaks had one cause: what an agent offered depended on what she heard.

Now each column has a timetable, fixed at the send time ([the rules](../docs/round.md#the-agent)). `timetable.rs` has no input for a receipt, an invite or the pace.
The simulation's test plays the same sends twice, once with every relay dead and once with random stalls, crashes and withheld receipts, and checks each real offer of the
second against the timetables of the first. It fails with `TriesEveryRound` planted.

## How many alerts could meet a full page

`cargo run --release -p lantern-simulation --example full_pages -- --seed 1000`, with the options below. It books the days of `lantern workload day` with the product's
code: 16,000 sends for 300 organizers, a fifth of them urgent, and a seventh of all keys renewed. Half of the sends are moved to the start of their hour. Every alert is kept unsaved for as long
as the stall, whenever it is sent, which no one stall could do. An alert counts, bucket by bucket, if it has a try in a round in which honest timetables hold more than the adversary's lanes leave.
The rules were chosen on seed 1, and these are other days.

| Federation | Options | Alerts by bucket | No stall | A minute | 10 minutes | An hour |
| --- | --- | --- | --- | --- | --- | --- |
| **300 organizers** | `--days 10 --buckets 32` | 90,370 | 0 | 0.014% | **0.017%** | 0.44% |
| 300, on 20 more days | `--seed 2000 --days 20 --buckets 32` | 180,028 | 0 | 0.008% | 0.009% | 0.44% |
| **50** | `--organizers 50 --days 10 --buckets 128` | 64,119 | 0 | 0 | **0** | 0 |
| **10** | `--organizers 10 --days 30` | 62,689 | 0 | 0 | **0** | 0 |
| 300, fitted to 400 Mbit/s | `--days 3 --buckets 16 --fit-mbit 400` | 13,761 | 1.2% | 8.3% | 20% | 84% |
| 300 at ε = 1, if no claim ever raised the pace | The same with `--at-rest` | 13,761 | 9.7% | 29% | 77% | 98% |
| 300 that make all their keys two minutes before 08:00 | The same with `--new` | 13,761 | 0.15% | 4.3% | 5.2% | 16% |
| 10 that do so | `--organizers 10 --days 10 --new` | 21,367 | 0 | 0 | 0.005% | 0.02% |
| 300, whose programs send on the hour without scheduling | `--days 3 --buckets 16 --prompt` | 13,761 | 8.1% | 8.9% | 14% | 51% |
| 50 and 10 that do so | `--prompt` | 32,193; 62,689 | 0 | 0 | 0 | 0 |

The few that meet one come in clusters: 15 alerts in all, which over the 3 days and 16 buckets of the next table are 0.11%. Pages of seven columns, or of four, are too small to hide a city's day. The row for ε = 1 is an upper bound, since the model has no budget in it.

### The rivals

Three days and 16 buckets. The quieter day, `--per-thousand 18`, has 7,400 sends, and gives 0.3.0 about the figure that the design's own model did.

| Most lanes; tries | Options | The quieter day: no stall; a minute; 10 minutes; an hour | The usual day |
| --- | --- | --- | --- |
| 16; in every round, as in 0.3.0 | `--prompt --most-lanes 16 --every-round` | 24%; 27%; 59%; 99% | 45%; 48%; 79%; 100% |
| 16; by timetable | `--prompt --most-lanes 16` | 24%; 26%; 36%; 88% | 45%; 47%; 62%; 96% |
| 8; by timetable | `--prompt --most-lanes 8` | 0; 0; 0.24%; 3.2% | 14%; 16%; 22%; 64% |
| 6; in every round | `--prompt --every-round` | 0; 0; 0.94%; 71% | 8.1%; 9.2%; 29%; 95% |
| 6; by timetable, as designed | `--prompt` | 0; 0; 0; 0.72% | 8.1%; 8.9%; 14%; 51% |
| **The same, and alerts for the hour are spread** | | 0; 0; 0; 0 | 0; 0.09%; 0.11%; 0.95% |

**The design as given missed its own target on the usual day, with no stall at all.** Some 700 sends in one round are a dozen columns in a bucket, and a few large ones
reach every bucket at once. No rule about later tries helps, since it is the first try that collides. Moving each alert by a random delay would not do either: under a stall each still has 16 tries in a row,
so half a minute's bunch overlaps again. What works is to start with long windows, as keys do. So an alert that is not urgent, and is scheduled for a multiple of five minutes, has one try in each
15 rounds. Other times do not bunch, and keep their promptness. It costs such an alert 15 s on average, and a citywide surge that was scheduled so would be slower than one sent by hand, by an amount that was not measured.
An agent cannot tell that a program's send is one of a bunch, so the docs ask programs to schedule.

## The price

p99 in seconds from experiments/surge-model, four buckets, with the real packers and timetables and no lost round. All but the last row have `--begun-classes 0`.

| Design | Options | All send: lists; groups | One sender: a list; a group |
| --- | --- | --- | --- |
| Release 0.3.0 | `--most-lanes 16 --every-round` | 50.4; 24.9 | 33.9; 1.9 |
| Six lanes | `--every-round` | 50.4; 24.9 | 87.9; 1.9 |
| Six lanes and timetables | | 50.9; 24.9 | 87.9; 1.9 |
| Five, and four columns walled off for express alerts | `--most-lanes 5 --wall 4` | 62.9; 31.4 | 105.4; 1.9 |
| That wall, and a rota weighted by roster | `--wall 4 --rota` | 152.9; 83.4 | 130.9; 3.9 |
| Four secret dummy columns on average | `--most-lanes 16 --dummies 4 --every-round` | 62.9; 31.4 | 35.9; 1.9 |
| **Six lanes, timetables, and begun alerts first** | | 50.9; 24.9 | 87.9; 1.9 |

The rota's weights were not tuned, and the design's model gave it 93 and 51 s. The design expected timetables to add 2 s. They add half a second because a window is rounded down to whole rounds,
so that the first 16 rounds all have a try, and a surge to groups is over in 13.

**Alerts that have begun.** A phone that returns in mid-surge has a record late if its text is many pages back. Two classes more for the rest of an alert that has a column in a page
took the share of records that come over two pages after their text from 66% to 19%, in 12 buckets. The median fell from 23.9 s to 18.2, the p99 rose from 51.1 to 51.4, and the smaller organizers' mean
from 31 to 37. Thirteen classes gained no more, and cost another half second. Most of the 19% belong to the two largest organizers, whose lists take more than three pages of six lanes. The gain stops just behind a fresh urgent alert.

### Replays

`SLICE=8 benches/targets.sh`, one run each with development builds. `silent-groups` and `correction` had a quiet 8-core machine, and the rest ran on a 32-core machine that others kept at a load of 40 to 100. Every answer was right.

| Row | p50 | p99 | Lone alerts: p99; the slowest | Rounds lost |
| --- | --- | --- | --- | --- |
| `lists` | 19.4 s | 52.1 s | 2.0 s; 2.1 s | 0 |
| The same, before begun alerts went first | 25.0 s | 52.2 s | 2.6 s; 2.8 s | 0 |
| `lone-at-start`: standing groups, and 100 lone alerts in the first 2 s | 8.7 s | 25.9 s | 2.1 s; 2.1 s | 9 of 271 |
| `groups`, at a load of 95 | 11.5 s | 27.6 s | 5.6 s; 6.0 s | 0 |
| `silent-groups`, with one relay of eight silent for 35 s | 8.4 s | 27.0 s | 3.2 s; 4.1 s | 3 of 255 |
| `correction`: the urgent one alone | 1.4 s | 2.1 s | 2.1 s; 2.1 s | 0 |
| `one` | 1.8 s | 2.5 s, and 89.0 s until each own record is saved | 2.4 s; 2.4 s | 0 |
| `one-cold` | 44.0 s | 100.2 s | 2.6 s; 2.7 s | 39 of 423 |
| `outage`, from when the relays are started again after two minutes | 8.4 s | | The slowest, 13.8 s | |

A new roster's keys took 334 s in place of 260, with no secret delay, since their tries thin out too.

**A surge that loses many rounds has a longer tail than it did.** At a load of 200 the relays lost 47% of their rounds, and the p99 of `lists` was 125 s and its last arrival 310 s: the last columns had few tries, and half of those were lost.

## Choices

**A try belongs to its alert.** Pooling a rank's tries would have needed no change to the packer. But a new alert's tries would then carry an old one, so the new one would wait after an outage, and an
alert that a relay held for its operator would show every later send in her bucket. The packer now drafts among the alerts that have a try. A column that holds two alerts goes on a try of either.

**A plan is for one round.** The handoff used to hold one plan for whichever round came next, and a relay that delayed an invite could then have chosen between two rounds' tries. It now holds
one for the coming round and one for the next. The sender guesses the coming round from the last offer and a steady clock: by the wall clock, an agent that was set 8 s ahead lost a round.

**Urgent tries are evenly spaced.** One secret round in each four leaves gaps of up to seven, or 14 s. A fixed phase leaves four, but would never meet a pace that skips every second round.
So they are 3.618 rounds apart on average, from a secret phase. A recipient who has seen one try can predict the next; she could already tell when a whole window was empty.

**Timetables are stored**, in a row beside their alert. Working them out again after a restart would have depended on which earlier alerts were saved by then.

**A timetable's age is the time that has passed.** An alert that was sent by a clock a day behind, before any receipt, had tries four minutes apart once the clock was set. Booking it afresh at the first receipt would let
relays choose when it is young. So it is stored with the clock's lead over the machine's uptime, and moves by as much as that lead does, whenever that comes to light. The same mends a clock that was ahead.
After the machine restarts there is no uptime to compare with, and nothing tells a slow clock from a day switched off. Treating both as new would renew every alert of a laptop that was opened offline.

**Held alerts are reported.** A leader that loses only the pages with its operator's alert makes no stall once the tries have thinned out. So the agent warns of any alert whose offers have all been lost for 10 s,
for as long as that lasts.

## Lost rounds and standing groups

With relays silent, the two largest organizers' alerts to standing groups waited for the whole surge. Their cohorts' records take two columns, a head and one that links to it. When a round was lost, the head was copied under a
new salt, and so a new name. The next following records were then given a head of their own, in their own low class, and the second column of cohorts, redrafted a round later, linked to that. Now such a column gets a new head.
The guess that a redrafted head takes the wrong class was close: the head's class was right for its own records.

## What is still heard

- Whether an alert goes by cohorts or as a list depends on which keys were saved by its send time. The two differ by about a column in each bucket.
- A correction for those who may have an ended alert is for fewer people if fewer have it. Its timetables count from its own send time.
- A key that is undelivered at a restart is made anew, with a new secret delay of three minutes on average.
- A clock that is fast treats the rounds up to its send time as its first, which is at most five more tries.
