# One world where features meet

## The problem

Each bug round found about a hundred faults where features meet, and every seeded test had one real part and models of the rest. The agent's lives had a relay that the test played. The phone's had pages that the test wrote. `testbed/simulation` had real rounds and replicas, but an outbox in memory and no phone. So no seed could have a restore, a new layout and a subscriber together.

## Running the real agent from a seed

The agent was the hard part. It has tokio, a pool of signers, `Instant::now()` in about twenty files, `fresh::rng()` and hash maps.

| Option | Why, or why not |
| --- | --- |
| Pass the time and a generator through the agent | Dozens of files, while three other changes were editing them, and hash maps would still differ between runs. Not built |
| Run the real threads on tokio's paused clock | `select!` and the blocking pool choose at random, so a seed would not replay. Not built |
| Step the worker, and define `clock_gettime` and `getrandom` in the test program | Chosen. It is under 80 lines, two functions of which are `unsafe`, and covers std, tokio, `rand` and code that is yet to be written |

What was left for the product is `SimulatedAgent`, behind the feature `simulation`: the worker's turn, the links' decisions, and a switch that keeps signing on the caller's thread. The uptime needs that switch too, since rustix does not go through the C library. Calls use the public `Agent`, so the world meets imports and reviews as a program does.

The phone needed nothing: `KeeperHalf` and `ReaderHalf` are what the browser uses. The replica got `wipe`. `World` became generic over its agents, so the rounds' tests and the lives share one relay, network and judge of pages.

A seed is exact on one commit. It is not across commits, since one more draw in the product changes every later key. So a bug that a seed finds needs a test of its own.

## The oracle

The ledger keeps each roster and what was confirmed. From an agent it takes only three things: when a scheduled alert started, when a follower made its copy, and whom it calls saved. The last can only add to what is owed. Each person's claim to a version is *owed* or only *allowed*: a cancel, a cut-off or a restore turns the first into the second, and two rounds later forbids it.

## What it found

- **A wrong count.** Repeating the keyed send of a scheduled alert to a list counted those who had no phone, where the first answer had not. It takes a crash before the answer, a schedule and a cut-off together. Fixed.
- **Alerts wait behind notices.** After a restore, an ordinary alert to 69 people was forecast to take 450 s, behind 156 notices, with one column for each of two buckets every 4 s. That is as designed, up to 512 notices, and urgent alerts passed. It is worth knowing for an organizer with one channel.

My wrong guesses were in the test:

- A fixed two minutes to finish failed on a long merged text for a crowd, and then a limit on time without a saved alert failed behind notices. A life now fails after 90 s in which no column is saved and nothing is shown, or after half an hour.
- A follower voids a shard's pages at a change to the light pace, and not only after a fork.
- Leaving a second enrolment that still waits only puts it aside.
- Seeds did not always replay, which showed only when fingerprints were compared between processes. I blamed statics, and gave each life a process, which did not cure it. `tempfile` seeds its names from the clock, so lives that ran at once chose the same folder, and the retry drew entropy. The folder is now made before the life begins. Five runs at once then gave the same six fingerprints. The processes stayed, as a guard.

## Seeds

The first 168 seeds with every kind of event all passed. They had 1,750 sends, 511 corrections, 266 copies by followers, 685 imports, 2,403 joins, 99 restores, 168 changes of relays, 92 of pace, 135 lost disks and 335 crashes inside a call. Of 5,903 deliveries that were owed, none was missing. Phones announced 2,258 alerts at the whole pace, and at the light pace 1,559 by encrypted reads, 1,153 by light reads and 1,129 by whole reads.

In all, 360 seeds between 0 and 361 have run, over two builds. Seeds 233 and 347 failed, and the ledger was wrong in both. A scheduled alert was cancelled after a backup, and corrected after the restore. The restored agent cannot know whom the lost one reached, so it rightly sends the correction to the whole audience. The ledger now allows that, and only then. Seed 78 owes nobody anything, so run by itself it trips the check against an empty test.

Seeds 362 to 1,001 then ran on c2221247, which makes 1,000 over three builds. All passed but 714. There a restored agent refuses a new version of an alert that may have gone out from the lost device, and tells her to cancel and correct it. The world allowed no refusal of a version that someone needs. The agent was right: the alert was still scheduled in the backup, the lost computer had sent it, and an edit would have hidden that members hold the old text. The ledger now allows that refusal only where the lost computer had really started the alert, and the seed passes.

## Rules, marks, names and tokens

Release 0.8.0 had some thirty faults in which the wrong words went out, or went to the wrong people, and this world had found none of them. Its followers took everything and decided nothing, and no name ever changed. So it gained the events in `corrections.rs`, `passing.rs`, `names.rs` and `scripts.rs`. The ledger's part was written from the stated rules, before its author had read the code that passes alerts on.

The ledger sees no pages, so it cannot always tell whether a member holds a copy, or which of two alerts was published first. Such a fact is *sure*, *possible* or *impossible*. It takes two more things from an agent: that an ended version reached nobody, which any phone can disprove, and whether a correction is marked, where that is only possible.

**On the agent of 0.8.0,** 218 of the seeds 0 to 260 fail. That was `crates/agent` of de0294d4 among today's other crates, without the check of the answer's new fields. The suite now plays the first six of these:

| Seed | What 0.8.0 did |
| --- | --- |
| 0 | It asked nothing when a list renamed a group that a rule or a token names |
| 1 | A follower's member got a text that was for the desk's own roster |
| 39 | A follower passed on a private version |
| 65 | A restored follower passed on what came before her review |
| 247 | After an absence, the oldest alert was held for the rate |
| 252 | A correction had the codes of one that was cancelled |
| 3 | A token stored an invitation in the roster |
| 84 | A member who reads `es` missed the text for `Spanish` |

A story is drawn from the seed alone, but which acts can happen depends on timing. So a change to the product can move these seeds off their faults.

**On the mended agent,** seeds 0 to 399 found [one fault](bugs/later-copy-leaves-series.md). Of the new seeds 1,000 to 1,999, 993 passed. They had 10,264 sends, 6,627 corrections, 3,908 copies, 2,257 renamings, 521 restores and 48,415 deliveries that were owed. Four of the others showed two bugs of a restored follower, which have since been fixed: [1073, 1711 and 1805](bugs/lost-correction-outranks-desk.md), and [1650](bugs/remade-copy-ends-doubt.md).

The world has since gained a desk that misnames a language while a marked alert is scheduled, and a check that no correction takes the mark of a version which is saved for nobody. Those four seeds and the new seeds 2,000 to 2,119 then passed.

The ledger was wrong in these, which now pass:

| Seed | It had not allowed that |
| --- | --- |
| 9 | An expired correction stays expired, although she writes a lasting text later |
| 59 | An alert that could not be sent waits for her, even once it could be |
| 1883 | A correction that was replaced before it reached anyone gives no values |
| 1901 | A folded copy rings after all when its twin is corrected |
| 1943 | A restored agent cannot know who has a version that it has lost |

## Planted bugs

The patches are in `testbed/simulation/planted/`. Seeds were tried from 0 up, with all four bugs in one build and one switched on at a time. `planted/run` gave the same answers for the agent's and the relay's.

| In | Bug | First seed | Said |
| --- | --- | --- | --- |
| Agent | A phone that is cut off keeps its audience key | 18 | An alert went after she was cut off |
| Agent | A correction merges today's values | 8 | It is not her text |
| Relay | A front or partner learns no new layout | 2 | An alert is late |
| Phone | An alert that is sent again counts as new | 0 | It rings twice |

These seeds are from before the acts above. The suite's were then 0 to 6, and alone would have missed both of the agent's. The relay's shows only as lateness, since phones check all that relays send and go elsewhere.

## The other worlds

None was deleted. Each demands something that this world does not, and moving that here would have meant liars, wrong clocks or hours of pages in every life, at 3 s a seed already.

| World | Lines | What only it demands |
| --- | --- | --- |
| The agent's `life` | 2,398 | Languages, mixes, renamings, stale forms, repairs, copied folders, and columns that a leader keeps |
| The federation's `life` | 1,555 | What the administrator's commands ask. Here versions are written directly |
| The replica's `simulation` | 7,908 | Torn writes, old disks, liars and wrong clocks |
| The phone's `world` and `schedules` | 672 | Lying relays, dozing, polling, caches and the native store |
| The phone's `lives` | 282 | Several people on one phone, and the standing that it shows for each |
| The phone's `eras` | 191 | Repairs after clocks were ahead, and the erasure of keys |
| The phone's `plans::life` | 203 | Late and withdrawn plans, and retention |
| The phone's `channels` town and lives | 345 | 25 organizers on one phone, over 600 pages. It overlaps most, and could go once a life can have that many |
| The notification's `world` and `lives` | 557 | Unknown fates and cut-ins, column by column, and a bound on the pace |
| The follower's, the recall's, the links' and the subscription's | 985 | Bounds on bytes and time, on thin links and with liars |
| `testbed/fronts` | 354 | Limits, overload and forged frames at a front |
| `testbed/city` | 3,203 | Full uplinks, with thousands of phones |
| `tests/rounds` | 2,490 | That traffic gives nothing away, wrong clocks, and bounds in rounds |

So this step adds far more than it removes. In `testbed/simulation` it added about 3,770 lines and removed about 160. In the product's crates it added 274 and removed 33. Most of those are built only with the feature `simulation`.
