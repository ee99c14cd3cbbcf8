# Checking 0.8.0

A model that wrote none of the product ran these trials on the release programs of b9efffaa, with scripts and a judge in Python that share no code with it.
**Nothing saved was lost, doubled, late or shown to the wrong person.** One sentence of the manual [was wrong](#what-was-found).

The machine was not quiet. Up to seven trials shared four of its 32 cores, at a load average of 45 to 216, and stores were in memory. Each run was made once.

[The old bugs' scripts](checking-0.8.0-scripts.md), [wake-ups, monitoring and the packages](trying-wake-ups-and-monitoring.md), [the main job](figures-of-0.8.0.md) and [the targets](targets-0.8.0.md) have entries of their own.
After that build the product changed only by two fixes to the host, two to the app's wake-ups, and two moves of code that untie circles of files. Only the tests and one trial of wake-ups cover those.

## `lantern check`

The whole check ran once for each way of reading, on the same programs and with a fresh seed. **All six promises held in each, and every planted control was caught.** It covers the forgeries, liars, overload, wrong clocks, full disks and twins that the recorded loads leave out.

| Options | Seed | Rules that held | Controls' faults caught | Saved notifications shown | Cases of the 10 s | Minutes |
| --- | --- | --- | --- | --- | --- | --- |
| None: encrypted reads | 80101 | 182 | 15 | 52,595 | 6,082 | 37 |
| `--reads light` | 80102 | 183 | 15 | 52,926 | 6,300 | 39 |
| `--pace-for whole` | 80103 | 172 | 12 | 122,067 | 15,805 | 44 |
| `--epsilon 1` | 80104 | 161 | 12 | 102,291 | 12,823 | 46 |

The first had 14 cores, and the others 7 to 9. They overlapped with each other and with other trials, at a load average of up to 308. Such noise can hide a leak in timing, though the control that leaks 2 ms was caught in each.
The last two were also run without the twins, and held again.

## Recorded loads under faults

Eight relays, three agents and 24 phones ran as processes, each in its own network namespace. Four phones read only at the end, and some dozed, polled, used a cache or chose whole reads.
The rosters had 700 people. One organizer sent three times as often as another, and rates changed every 15 s by up to eleven times. The third organizer was a desk, whose marked alerts the other two passed on.

Faults overlapped, and most lasted up to 25 s. Processes were killed, paused, rebooted and cut off one way or both. Relays came back with old, empty or damaged disks, agents from backups, and the administrator changed the directory.

| Subscribers | Seed | Faults | Alerts | Of those, passed on | Notifications saved | Cases of the 10 s | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Encrypted, with changes | 80101 | 57 | 730 | 69 | 6,546 | 1,322 | None |
| Encrypted | 80102 | 55 | 732 | 48 | 5,800 | 1,517 | None |
| Encrypted, with more marked alerts and more faults of agents | 80106 | 58 | 627 | 67 | 3,889 | 541 | None |
| Light reads | 80107 | 49 | 788 | 78 | 6,557 | 1,397 | None |
| Light reads, with changes. Its seed ordered the whole pace after 14 s | 80103 | 53 | 641 | 37 | 4,683 | 1,084 | None |
| Both kinds, with changes | 80105 | 55 | 700 | 27 | 4,713 | 885 | None |
| None: the whole pace, with changes | 80104 | 48 | 700 | 43 | 11,832 | 1,926 | None |
| From the whole pace to encrypted reads and back | 80108 | 33 | 500 | 26 | 3,368 | 965 | None |

Each load lasted 300 s, but the last 200 s. The 408 faults were of 47 kinds. Phones read whole pages where those are smaller than an answer, so the runs that began at the light pace listed a fourth, idle organizer with 1,500 people.
In the three encrypted runs, 12 to 17 of the 20 running phones read encrypted, and relays' disks ended with 120 to 286 questions.

Seed 80101 waited only 300 s for its overfilled outboxes, and 12 alerts were still going. The other seven drained.

## Each promise

Figures count the cases that were judged in all eight runs. Every case held.

| Promise | Evidence |
| --- | --- |
| **1.** A saved alert reaches each recipient | 10,548, and 468 across a restore |
| It is shown once, through crashes | 15,548 |
| It comes within 10 s while the phone reaches a majority | 3,973 with no fault, 4,676 under faults, 988 after a return and 1,120 through a cache |
| A dozing phone has it at its next wake-up, and `--once` ends with all of it | 1,491 and 263 |
| A phone's status hides no missing alert | 16,009 statuses. No phone called itself current while a fault held its alert back (3), and none of 120 warnings of `CUT OFF` came on a sound connection |
| **2.** Every relay serves one chained order, with no gap and a majority of signers | 19,621 pages |
| A cursor only moves forward, with no gap, and its page is there at the end | 38,585, 38,341 and 38,585 |
| A relay is whole again after a reboot, a replacement, or an old, empty or damaged disk | 38 |
| A phone refuses altered and forked pages | Not run here. No phone raised a false alarm |
| **3.** What is shown was accepted from that organizer | 15,548 |
| It is for that person, with her text, kind, urgency and expiry, and never on a dropped phone | 14,297 |
| Forged and replayed columns show nothing | Not run here |
| **4.** Pages have one size | 15 logs |
| An observer cannot tell a surge from silence, and a budget holds | Not run here |
| **5.** An accepted alert survives, and ends | 4,730 and 4,103 |
| No process dies unasked or passes 1 GiB | 760 exits. The largest process at a run's end had taken 84 MiB |
| An alert to one person is saved within 10 s | 38 short ones with no fault. [Under faults some took minutes](#what-was-found), which is not promised |
| Overload at six times the peak is refused explicitly | Not run here |
| **6.** No column is published twice, and no text is in a relay's log | 8 runs and 66 logs |
| Relays cannot tell who was notified, or whom a phone follows | Not run here |
| A keyed repeat gives the first answer | 382 |
| Counts of recipients and progress are true | 3,228 and 4,726 |
| Nothing goes early, or after a cancel or its expiry | 14,297, 105 and 857 |
| A correction reaches all who have the original, and phones mark that | 499 and 673 |
| A restored agent refuses alerts until its review | 12 |
| A code to join or leave comes through the relays, and a phone knows its standing | 212 and 939 |
| Only a desk's marked alerts, of the rule's kinds, are passed on, each once | 395 |
| The newest saved version of each is passed on | 334, and 18 near a new key of the desk |
| A copy names the desk, and only the desk's newest version stands | 2,404 and 2,352 |
| Tokens, approvals and rates | [Below](#passing-on-and-tokens) |
| What 0.7.0 stored opens, and its slips and replies work | [Below](#upgrades) |
| Wrong clocks, a relay's full disk, power cuts, lying relays, retention, blocks, deputies, the console, the app, the bindings, and a city's figures | Not run here |

### Whether the judge can fail

We spoiled each record in 25 ways, of which five concern passing on. The judge caught all 25 in six records, and 24 in the other two.

| Seed | What it missed |
| --- | --- |
| 80101 | Alerts that never end. That rule is only a note while outboxes still drain |
| 80104 | Five alerts that were taken from the inbox of someone who later left. The rule for recipients excuses her, but the rule for inboxes reported all five |

### How the load differs from that of 0.7.0

- The judge takes each passed-on copy for its organizer's own alert, with the desk's text and her rule's audience, so the older rules judge it too. A copy that is newer than a backup may be absent until the review, and a desk's new key may cancel one.
- Edits and corrections ask for today's merged values, and held people are released. So these runs do not check that a snapshot keeps old values.
- Two spoilers were aimed anew, since each had missed once. One had hit a passed-on copy. The other, a gap in a cursor, now takes three pages in place of one, and we did not trace its miss.

Five practice runs on an earlier build had seeds 48001 to 48005. The first failed by two mistakes in the new rules, and passed once they were mended. The other four passed.

## Passing on and tokens

One script followed [the manual](../docs/passing-on.md) with six relays, a desk, two organizers and six phones that read encrypted. **All 78 checks held.**

| Trial | Result |
| --- | --- |
| A token sends a warning in two languages, and then corrects it | Each phone had its own language. A member of both organizers heard one ring for each version. `es` got the main text, as the manual says |
| Unmarked alerts, a kind outside the rule, and a member outside its group | Nothing went further |
| One follower is killed and one locked, while an alert is corrected and another expires | Each then passed on only the newest version, and nothing expired |
| Three kills while passing on, and a restore | Each alert came once, and none before the review |
| Approval, the rate, a drop, an ended rule and a revoked desk | Only the approved version went, and an outdated approval was refused |
| 8 bad rules or invitations, 21 bad or forbidden drafts, and 38 calls of other routes | All were refused |
| A token through a crash, a lock, a restore and its revocation | It lasted with its rate, and then got 423, 401 and 401. What it left unsent waited |
| Relays' and agents' files and logs | They held no token, and neither of two texts that we searched for |

## Upgrades

Six relays, two agents and nine phones went from a running 0.7.0 by the changelog's steps. Merged alerts were half sent, queued and scheduled. One phone was away, one had never run, one had posted its reply under 0.7.0, and one joined later from a slip of 0.7.0.

| Trial | Result |
| --- | --- |
| The light pace | All 67 notifications came once, and light readers stayed light readers |
| The whole pace, and then a move to the light one | All 155 came once. All seven running phones moved to encrypted reads with no answer from anyone, and none went 4.1 s without a page, but for the one that dozes for 15 s. A phone that had been away through both caught up |
| `crates/cli/tests/stores/upgrade` | All 441 came once |
| Step 1, from an older record format | Not run here. The tests of stored files cover it |
| Steps 3 and 4 | nginx 1.22.1 took both new files. A relay was unhealthy with an untrusted authority or an address that it could not reach, and `SSL_CERT_FILE` and `--web-via` mended those |
| Step 5 | Both imports asked about `blocklisted`, and the answer opted out only her |

The stores of this release are archived with two tokens, a rule and an alert that waits for approval. Their two tests passed six times each.

## What was found

- **A choice of whole reads is not kept until the light pace is announced.** At the whole pace, `member agree whole-reads` and `join --whole-reads` succeed and store no way. A later move then takes the phone to encrypted reads, with a note. The manual had promised that it never would, and now says this. We left the program alone, since a move from the whole pace must stop no phone.
- **A short alert to one person can wait minutes behind a long one, even if neither is urgent.** Of 692 that met a fault, 34 took over 15 s to be saved, and the worst 131 s, not counting time that faults excuse. One of 22 bytes took 199 s in all, and was saved 4 s after an express text of 4,094 bytes that had begun just before it. We infer that they shared a channel, and did not trace the others.
- Editing a scheduled alert whose only recipient has been removed is rightly refused, but the error says that nobody has the id "someone who has left".
