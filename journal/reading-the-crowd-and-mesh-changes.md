# A second reading of the crowd and mesh changes

A changed test needs a reader who did not write the change. This reading covers what came after d7cf01f3: [the new default](the-new-default.md), [the queue at the door](crowds-at-the-door.md), [the timetable of backlogs](encrypted-backlogs.md) and [slow leaders](slow-leaders.md).

The reader was a language model, and **it built and ran nothing.** So every finding comes from the code alone, and its times are worked out from the constants.

## Changed tests

| Change | As strict as before? |
| --- | --- |
| The check's `forgery` | Yes. Whole and light readers get the same lies and the same 10 s. An encrypted reader gets nine where she had seven. For pages that differ between replicas, whole pages are now withheld, since she would rightly take a certified one. Alarms count from just before a lie is served, and no longer from just after. [Both were later made strict again](checking-encrypted-reads.md#why-forgery-failed) |
| `liars` | Yes. Its interceptor only moved to `tap.rs` |
| `privacy-passed-on`, and the twins' trials | It is new. The other trials keep their lengths |
| The judge's reading of a replay | Yes. A row now has to name the right organizer too |
| A replay's phones | **No.** Any silent announcement counted as shown, so an ordinary alert that was wrongly silent would have passed. Only a marked or passed-on one should |
| Tests that now name `--pace-for whole`, `--reads light`, `--light-reads` or `State::light_reader` | Yes. They play what they played before |
| The two tests in `regressions/phone/held_up.rs`, and `an_alert_in_several_channels_is_shown_once_on_each_phone_across_a_crash` | **No, though nobody edited them.** Their phones joined with the default. With three or four channels an encrypted reader reads whole pages, so they passed without any subscription |
| The app's light journey, and everything on the light demo | The journey now reads encrypted, and the demo has 16 channels where it had four. Both are meant |
| Two tests of a replay's rows, and the world's ledger | The rows only gained a column. The ledger now allows a correction to reach the audience of a scheduled alert that a restore leaves in doubt, which is looser for that case alone |
| Founding without a retention period | The rule changed. `--yes` was tested as no answer, and now means that pages are kept for ever |
| The order of scans, and putting them off | They were replaced with the design, and still compare exact orders and waits |
| `a_phone_that_all_replicas_turn_away_dials_seldom` | It has the same limit and seeds. But a simulated full relay now turns other phones away all the time, which is what gives her a notice. That is fair for a crowd, and leaves a lone phone untested |
| The crowd simulation | Yes, and it now bounds connections too |
| The starvation tests | Yes. The one on real processes is back in the suite, and moved unchanged to a program of its own, since other tests beside it would starve its agents. The simulated world never tells replicas that they are behind, so only `slow_processors.rs` plays the new handovers |

## Races in new tests

| Test | Race |
| --- | --- |
| Python's `test_a_member_reads_encrypted_by_default` | It counted stored questions at once. The demo may still be enrolling its members, and a thread of low priority writes the files |
| The console's `tokens.test.js` | It presses buttons just as their list is drawn again, which can swallow a click |
| `relays_that_get_a_seventh_of_the_processor_go_on_saving_alerts` | Two lost pages fail it, and it passed only 6 of 16 times on a crowded host before its last two cures. Sixteen passes since then bound its failures only to about one in six |
| Everything on the light demo | The demo waited for stored questions. Relays store none on a disk with under 2 GiB free, so it failed there, for users too |
| The demo's own test | It demanded exactly three questions, and a phone that asks afresh makes four |
| The last test of scripts' tokens | It may kill the relays before the store has heard them, and then every script is refused |
| The console's `following.test.js` | It gives a reply 60 s, and a post that falls short is repeated after 30 or 60 s |

## The product

We found no way to a fork or a lost page. The mesh's changes decide only who leads and when, and no vote or commit rests on a lease. A report that a leader has stepped down counts only from that leader.
Nor did we find anything visible that depends on her channels or on real traffic. The timetable goes by bucket, block and clock, and an agent's new patience goes by what relays say of themselves.

| Finding | How | Smallest cure |
| --- | --- | --- |
| **A phone could be stuck until her question ended,** for up to 23 hours | After two uploads, a front that calls for the bytes is left. She remembered only the last caller. So once every front had had two and none held the question, she went round them with its hash. Relays that are short of disk bring that about, and so do uploads that are cut | Remember every front that has called |
| **Two liars could hold her without limit** | One keeps sending a majority's notices. The other is her front and withholds pages, and no deadline counts while a notice lasts | Excuse only a sharing's first minute |
| **One liar can hold her for 60 to 80 s** | That was known, but put down to a flood. A relay signs as soon as anybody has queued for half a second. Callers who stall hold its 32 places for 4 s each, so about eight dials a second from one address are enough | None that is small. A relay could sign only when it is slow itself, but [lost handshakes give no sign of that](crowds-at-the-door.md#what-we-built-step-by-step) |
| **One address can close a relay's door** | A place never ends before its handshake begins, and a network's handshakes wait behind its own. So one who floods a relay with handshakes makes it seem slow, and holds the four places that are left | End such a place after 4 s too |
| About 100 networks can delay newcomers past 10 s | Networks take turns, at 32 places for each 4 s in a small federation | None |

The promises had three sentences that were no longer true. A crowd's encrypted backlog does not come newest first, or in the time that the formula gives. A subscriber who is turned away gets a notice, and no `Retry-After`. And a flood need not hold all of a relay's connections to keep phones off it.

## What came of it

| Finding | Outcome |
| --- | --- |
| The stuck phone | The check's `forgery` found it too, and it is [fixed](bugs/question-never-uploaded-again.md) |
| Two liars | Word of a crowd now excuses a sharing for one minute |
| One address | [A queue needs 16 networks to count as a crowd, and one network's places no longer keep others out](crowds-at-the-door.md#what-one-address-could-do). That is better than our cure, which would have let more phones into a starved relay. We read it too, and expect a crowd from 60 addresses to behave as before. A benchmark from one address no longer gets notices for its queue alone |
| One liar in a true crowd, or with 16 networks to help | She now [asks a second replica](crowds-at-the-door.md#a-liar-that-shows-a-crowd). A liar still [adds to a long queue](bugs/liar-beside-a-long-queue.md) |
| The replay's silent alerts, the three tests that had lost their subscriptions, and the demo | Fixed |
| The races | Those of the Python test, the list of tokens and the demo are closed. The two unlikely ones, in the last test of tokens and in `following.test.js`, are left |
| `docs/promises.md` | It now names these breaches, and lowers no limit |

One network can still narrow a relay's window, since its subscriptions wait behind its own uploads and count as slow newcomers. Others are let in beside it, so that costs only speed.
No test of the console runs at the default pace, and the app's tests of faults, absences and twins do not run with encrypted reads.

**The reading missed one.** We passed `so_does_one_whose_phones_read_encrypted` as unchanged. Its options had become empty, and the test split its command at each space, so it gave the check an empty name. Names match by prefix, so it ran every scenario, and held a run of CI for over a quarter of an hour.
