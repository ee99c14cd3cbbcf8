# The last check of 0.6.0

## A recorded load under faults

A model that wrote none of the product ran this on eb7bce3a, with a load script and a judge in Python that share no code with the product or with `lantern check`.
**Nothing saved was lost, doubled or shown to the wrong person. At the light pace, nine alerts missed the 10 s** (`many-cut-links`). Each run was made once.

Ten relays, three agents and 48 phones ran as processes, each in its own network namespace. Twelve of the phones read only at the end. The rosters had 6,000 people, in six buckets with six replicas each.
Both runs and [the upgrade](#the-upgrade) shared four cores, and stores were in memory. The record has every request and answer, every change in an alert's progress, all that phones printed, and at the end each inbox and each relay's pages.

| | Whole pace, seed 31639 | Light pace, seed 31640 |
| --- | --- | --- |
| Alerts accepted in ten minutes | 1,950 | 1,028 |
| To one person; a list; a group, a mix or everyone | 948; 434; 155 | 508; 219; 111 |
| Corrections | 413 | 190 |
| Merged; in several languages; of 400 to 4,096 bytes | 416; 391; 176 | 215; 225; 101 |
| Cancels; opt-outs; removals and cut-offs | 217; 40; 32 | 116; 24; 15 |
| Notifications saved; shown on the 48 phones and their replacements | 78,846; 7,464 | 44,171; 3,719 |
| Faults, of 39 kinds | 150 | 132 |
| Of those, an old or empty disk under a relay; an agent; a phone | 8; 9; 9 | 6; 8; 7 |

One organizer sent three times as often as another, each one's rate changed every 15 s by up to eleven times, and three people on each roster got four in ten of its lone alerts.
Faults overlapped, and most lasted up to 25 s. Processes were killed, stopped, paused, rebooted, cut off one way or both, and given slow or damaged disks. Some faults hit all relays at once, and the size or interval of pages changed.
An agent with an empty disk was restored from a backup. A phone with one was enrolled again, and the lost phone was read at the end.

Each figure below counts the cases that were judged. All held unless the cell says otherwise.

| Promise | Whole | Light | Upgrade |
| --- | --- | --- | --- |
| **1.** A saved alert reaches each recipient | 5,826 | 2,798 | 1,582 |
| It is shown once | 7,464 | 3,719 | 2,027 |
| Within 10 s, while the phone runs and reaches a majority | 3,201; p99 0.2 s. [Two were flagged](#what-was-flagged) | 2,017; p99 4.6 s. **Nine late, the worst 22.5 s** | 1,087; worst 0.1 s |
| Within 10 s of a return | 754; worst 3.3 s | 328; worst 3.7 s | 297; worst 3.2 s |
| At the next wake-up, for a phone that dozes for 15 s | 804; worst 15.4 s | 454; worst 15.1 s | 305; worst 15.0 s |
| A phone's last read brings all that it lacks within 10 s | 53; worst 1.5 s | 52; worst 0.8 s | 16; worst 1.0 s |
| **2.** Every relay serves the same pages, with no gap and a majority of signers | 16,320 | 10,511 | 1,728 |
| A cursor only moves forward, and its page is there at the end | 16,902 | 13,904 | 3,285 |
| It has no gap | 16,821 | 13,836 | 3,267 |
| A relay is whole again after a reboot, or an old, empty or damaged disk | 18 | 15 | |
| **3.** What is shown was accepted, from that organizer, for that person, with her text | 7,464 | 3,719 | 2,027 |
| **4.** A bucket's pages have one size under each directory | 2,138 pages | 1,753 pages | 432 pages |
| **5.** Every request is answered, at the latest once the agent is back | 2,915 | 1,768 | 1,033 |
| An accepted alert survives and ends, and its counts bound who has it | 1,904 | 1,006 | 637 |
| No process dies unasked, or takes 1 GiB | 83 MiB at most | 83 MiB | 83 MiB |
| **6.** No alert's tag or test name is in a relay's log | 10 | 10 | 8 |
| **The guides.** A phone gets no alert that starts after an opt-out, removal or replacement | 7,464 | 3,719 | 2,027 |
| The count of recipients is the roster's | 1,276 | 719 | 442 |
| A correction reaches all who have the original | 251 | 78 | 57 |
| The corrected text is marked | 293 | 89 | 63 |
| Nothing goes after a cancel; after its expiry; before its time | 75; 573; 7,464 | 50; 146; 3,719 | 8; 239; 2,027 |
| A repeated key gets the first answer | 140 | 80 | 70 |
| A phone knows whether it is enrolled, and for whom | 271 | 226 | 87 |
| An agent on an old store asks for a review | 9 | 8 | |
| A phone that is cut off for over 20 s says so | No case | 4 | |

Two stated limits were met. An agent whose store is put back forgets what it accepted since: 60 and 52 alerts were then not yet saved for everyone, and those that were saved all came.
A phone whose folder is put back announces again what came since.

How soon an alert is saved is not promised. The median was 4 s at the whole pace and 8 s at the light one. The load was more than the channels carry, so the worst were 226 s and 455 s.

### What was flagged

**At the light pace, nine alerts on four phones took 10.5 to 22.5 s.** All were in one bucket, during one fault that cut a quarter of the one-way links between relays for 25 s.
That broke 8 of the 15 pairs among the bucket's replicas. The phones said `CUT OFF` after 10 s. The slowest got its pages only when the links were mended, so 22.5 s is no upper bound.

In the phone's simulation, a phone finds each cut link by waiting up to 3 s for a silent partner, and meets several in a row before it finds a front with three partners or asks directly.
With half the links cut there, 23 phones in 200 were late, with waits of up to 16 s, and none lost an alert. The real waits were longer, and that difference was not traced.
A front could name all its silent partners at once, or a phone could ask directly sooner, which shows her address to more relays. Neither was tried. `many-cut-links` is the expected-failure test.

**At the whole pace the judge flagged one alert, for two people on one phone, at 16.8 s.** The judge dates an alert by the page that the phone names, here 161.
But its run ended in page 169: another phone showed it from that page, and the agent's count of saved rose by 120 then. The flagged phone was dead at that moment, and showed it 0.1 s after its restart.
It read the newest page first, so the page that completed the run for it was the earliest. The alert was in time, and its `page` and `published_ms` were 16 s early.

Four of 854 alerts through the script's own cache took up to 14 s. That cache stays with the first relay that answers, and a cache is promised no more than its relay.

### The judge is not blind

Ten faults were planted, one at a time, in each of the two records: a loss and a wrong recipient for a list and for a group, a double on the screen and in the inbox, a wrong text, a fork, a gap and a late phone.
The judge caught all twenty, each by the rule meant for it.

### Rehearsals

These ran on 104f1dbf, on cores that other work shared.

| Runs | Result |
| --- | --- |
| The first at each pace, and two upgrades | Failed by the script's faults. It ignored the 409 that asks about a renaming, gave `run` a flag of `join`, and changed a planned pace without withdrawing it |
| Two more at the whole pace, and one with only cut links | Held |
| A second at the light pace | Two alerts took 11.2 s among cut links. Two enrolments had no name yet when it ended, after two restores. Later runs waited for notices, and all came. A cancel turned an expired alert into a cancelled one, which is meant, and the judge now allows it |
| A third | Three phones said `CUT OFF` in their only read and lacked seven alerts, while five runs filled the four cores. They were not read again. The script now times that read, and it did not recur |
| A fourth | Held |
| Three at the light pace with only cut links | In 34 such faults, two phones had a page late, at 11.1 and 12.2 s |
| A third upgrade | Held, but that the judge took the documented `served an altered page` of a phone on 0.5.0 for a false alarm |

**Not covered here:** forged pages, liars, overload, power loss, full disks, wrong clocks, a budget, joining through the relays and the browser app. The judge counts signers and does not verify signatures.
It sees no wire, so it says little about promises 4 and 6.

## The upgrade

The same load and judge ran throughout an upgrade from 0.5.0 to eb7bce3a, with seed 31641. The federation had eight relays of five cooperatives, a committee, five replicas, three agents and 2,000 people.
Of its 16 phones, five read lightly. **All 2,027 alerts that phones showed came once, and none that was saved was missing.** It had 653 alerts and 17,025 saved notifications, and the table above has the other rules.

| The changelog's step | What happened |
| --- | --- |
| 1. Phones | Light readers said `UNDECIDED`, and read on after `agree whole-pace`. One gave no answer until the light pace, and then both |
| 2, 3. Backups, relays and agents | 4,003 notifications were queued. Agents held them and needed no review. Relays served the old pages and made none, and `fed status` exited with 3 |
| 4. `fed upgrade`, `set --selection rota` | The agents sent again when the two minutes were over |
| 5. `fed rebalance` | `fed status` suggested it, and it asked before going from five replicas to four |
| 6. Backups, `resize-organizer` | Worked as written |
| 7. The light pace | Running phones said `PLEASE ANSWER`. The week's notice was then withdrawn and given again as 70 s. Two phones answered only after the change |
| Afterwards | A whole and a light reader had been away since before step 1, two phones had never run, and one was left on 0.5.0 and said `CUT OFF`. Each got all its alerts |

Three of 108 alerts that were saved while a phone still used 0.5.0's light reads took up to 21 s.

## Stored files

`cargo test-all --workspace --test processes stored` passed its 16 tests. A crashed federation and an organizer's backup from each of 0.1.0 to 0.6.0 open and carry on.
eb7bce3a made 0.6.0's archive. It adds pages of both paces, a subscriber that crashed in the middle of a text, a member who joined through the relays, and a deputy.

## `lantern check` on fresh seeds

A model that wrote none of the checker's rules made each run once, on eb7bce3a, with stores in memory. Two runs at a time shared 13 cores, which were full for minutes during the last two.

| Options | Seed | Saved and shown; timed on live phones | Verdict |
| --- | --- | --- | --- |
| `--pace-for light --jobs 5` | 3154879011 | 45,616; 6,052 | All six promises held, and every control was caught |
| `--jobs 6` | 3128147967 | 97,518; 12,715 | The same |
| `--epsilon 32 --jobs 4` | 1588084689 | 60,293; 7,172 | **Failed promise 4 on one page, by the checker's fault.** All else held, and every control was caught |
| `--lossy --pace-for light --jobs 5` | 1765400094 | 42,434; 5,430 | **Incomplete.** The 14 scenarios that ran held or, if controls, were caught |

**The page.** In `other-pace-and-back`, one shard's page had 1,050 bytes and the others' had 1,254, in the only round of directory 2. A budget allows that.
A change of pace signs two directories, a notice and the change, and the checker asked only the second whether it had a budget. Directory 2 has one. The checker now asks each. The whole run was not repeated.

**Not run on the lossy network:** the three `privacy` scenarios, `collusion` and their two controls. They and `liars` were kept from starting, for lack of time, so that run exited with 1 and has no verdict on promises 4 and 6.
Its clusters took ten minutes or more after their last fault to drain and be read. `liars` then held by itself, with seed 796199794.

## The hour of twins

`lantern check --relays 48 --minutes 60 --trial-round-ms 4000 privacy-twins` **held promises 4 and 6** in its one run, on eb7bce3a with seed 3236770483.
Two clusters of 48 relays shared ten cores, with a roster of 600,000. Of the 224 trials, 44 killed, paused or cut off a relay in both. In every pairing the routine sizes were the same.

| Pairing | Got out in their trial | Guessed, of 27 |
| --- | --- | --- |
| A surge against silence | 84 of 84 | 15 |
| A huge alert against silence | 28 of 28 | 13 |
| Merged texts against silence | 84 of 84 | 16 |
| One alert against none | 27 of 28 | 17 |
| Another time | 54 of 56 | 19 |
| Another bucket | 55 of 56 | 14 |
| Another organizer | 56 of 56 | 11 |
| New audience keys against silence | 28 of 28 | 14 |

That is 119 of 216, which a coin matches once in 13 times. A pairing fails at 23 of 27, so the hour rules out only strong leaks. It ran at the whole pace, with rounds of 4 s, and did not cross midnight.

## Fuzzing

All 27 targets were built on 482cb149 with debug assertions and no sanitizer, and run with `-len_control=0` until each had had 600 s of processor time. **None crashed or hung**, in 334 million inputs.
`relay_links` mostly waits, so its time came from eleven processes. The app's messages between its own halves and the contents of an agent's sealed rows have no target.

## A second reading of the replaced rules

| Change | Is it as strict? | Can it fail? |
| --- | --- | --- |
| An alert "got out" if it has a column in its own trial, and a silent agent may have none | Stricter, except that merged texts, an unkeyed huge alert and a surge on slow disks need no longer save anyone | Yes. With alerts cancelled and added from outside (seed 2188417637), one pairing had 0 of 25, and another failed for 3 columns in silence |
| Organizers send at once, and hindered trials under a budget take six rounds | The same trials and thresholds | As above. `control-leaky` was caught in all three runs |
| Faults strike every 19th trial, or every 5th with long rounds | Stricter. But a budget leaves five pairings, so long rounds always struck the same one. That is mended | |
| `control-disks` waits for a saved alert | The judge is unchanged | It was caught in all four runs |
| Under a budget, lists get the time that the floor needs | More patient than 0.5.0 in that one case, as promises.md says. A column is still due every 45 s | Yes. With alerts cancelled from outside (seed 686413943), promise 5 failed |
| The seeded test of far turns stops skipping receipts once all is shown | Weaker, and only cycles of 15 and 30 rounds need it. Those of 2 and 5 have the earlier rule again | |
