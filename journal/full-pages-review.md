# A review of the rules against full pages

A language model that wrote none of the code tried to break [the relays' rules](full-pages.md) and [the timetables](timetables.md), on paper and in
`testbed/simulation`. It had one relay, members' keys and one organizer's key, and about forty minutes.

It found no way to make an agent offer more than her timetables hold, to fill a page on an ordinary day, or to choose who competes. What broke was
the other half of the design, that a stall is short or loud. Breaks 13 to 16 are tests in `unreported.rs`, and 17 is in the worker's `timetables.rs`, since the simulation has no keys.

## The breaks

| | One relay | Before | The rule now |
| --- | --- | --- | --- |
| 13 | Sends an agent invites to a distant round. It need not hold any shard | She took her own clock for wrong, and so her links for down. No page counted as leaving her out, and a stall was shown as her clock's fault | Her clock is blamed on two relays' word, as a second copy and a thin link already were. A rota has one inviter, and keeps one |
| 14 | Leads the five shards that it holds, and makes their committees crawl | Helpers that crawl are passed over, but a leader is not. With six relays, the one shard that it did not hold made 4 pages in 32 rounds, and lost its honest leader | A run of crawls under one leader counts once. The other shards make 31 or more, with six relays or eight. Under true strain the throttle kept 47% and 22% of rounds, for 51% and 21% |
| 15 | As a leader, seats one committee in four | No offer was lost and no gap reached 10 s, so nothing was reported in two minutes, though the threat model said that it would be | The agent warns when three of six pages come over 5 s after the one before. Half the pace, which short uplinks may cause, gives no warning |
| 16 | Invites an agent whose clock is a day ahead to a round of that day | Her lease went a day ahead. After the clock was set and she restarted, she offered nothing, and blamed the relays | A round over a minute past the one that she is invited to does not count as answered |
| 17 | As a leader, loses just the pages that hold an audience key for its operator | Only alerts were reported as held, so the key was a probe for ever. This was found on paper | A key that has lost three offers running is reported. That takes three or four minutes, since its tries are a minute apart |

Break 13 has an old cause, a step that rests on one relay's word. The other inputs to her status were checked for it: refusals, lateness and displacement take two relays, and receipts a majority.

For break 15 the replicas could have replaced the leader instead. They cannot tell it from an honest one whose candidates vote to skip, and elections add to that strain.

Break 16's rule gives up a little. She could offer twice in one round if her clock jumped a minute ahead, she crashed, and it came back, all within that round.
Her columns would be signed afresh, so none would come twice. Release 0.3.0 had the same lease.

## What held

| Attack | Why it fails |
| --- | --- |
| Skipped rounds, by votes or by the throttle | A missed try is not made up, and pages keep their size |
| Choosing whose alert has begun | That changes a class and never a try, so it matters only in a page that is full already |
| Fresh copies | A copy goes only on a try of its alert |
| Holding an alert for a round time, which has one try in 15 rounds | One lost page is enough, and the leader keeps its post. But the agent warns 10 s after that offer |
| Stamps | An old stamp changes nothing, and a later one cannot be forged. A relay can only delay the news of a true loss |
| Restarts and repairs | Timetables are stored. Keys are made anew at a restart, which no relay can cause |
| Two committees from one leader | It takes a network that parts the two sets of helpers, and that can keep any agent out anyway |

**Renewal is a way round the timetables that goes through people.** After a long stall every organizer is offered Renew at the same time. The figures for full pages assume that nobody presses it. How many would was not measured.

## Is the 0.1% honest?

`--example full_pages -- --buckets 32`, on seeds that nobody had used, with pages of 20 columns and stalls of ten minutes.

| Day | Options | Alerts by bucket | Could meet a full page |
| --- | --- | --- | --- |
| The usual one | `--seed 7100 --days 10`; `--seed 7600 --days 30` | 362,506 | 0 |
| 50 organizers; 10 | `--seed 7400` and `7500`, `--days 10` | 15,754; 10,458 | 0; 0 |
| Four fifths of sends on the hour, for half | `--seed 7200 --days 10 --on-the-hour-percent 80` | 91,766 | 0.11% |
| Twice the alerts | `--seed 7300 --days 10 --per-thousand 100` | 169,556 | 0.53% |

The figure is true of that day, which is over four times as busy as the design's. The margin is thin: its fullest round held 14 columns, where 15 would count. It also rests on
alerts for the hour being scheduled in the agent and not urgent. Programs that send on the hour get 14%.

The default page has since grown to 22 columns, which leaves room for 16. Seed 7100's days then give 0, and 0.033% for stalls of an hour where 20 columns gave 0.41%. Seed 7200's give 0.022%.

## Two faults of the clock

`lantern check faults --seed 1` took 650 s and failed. The waits had two causes, and neither was the fault that came last.

- One agent was silent for good, by break 16 without a liar: her clock and a rota's leader's were both a day ahead for a moment. 804 notifications were never saved.
- Another had restored her store on a new device. Her timetables started at the review, when the directory did not list her, and the checker's review ran by a clock that was eleven hours behind the mesh's.
  So her alerts had one try in four minutes. A real organizer who waits hours for the administrator would see the same. A device's timetables now start no earlier than its listing.

The same kind of fault would slow an alert that was sent while the clock was far behind. Its send time is now corrected by the receipts. They can only bring it up to the true time.

With these changes the same seed passes in 333 s, in one run on an idle machine. The first cause is a race that a run may miss, so its test is the simulation's.
