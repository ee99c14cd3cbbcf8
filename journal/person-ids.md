# Who someone is, is settled when she joins, and the highest notice wins

**The problem.** Nine known bugs had one cause. The phone worked out who was who from names, from tokens that came late, and from the order and stamps of notices.
It heard the same of someone who was added again as of her namesake, so no rule could get both right. A repair gave notices new stamps, and a restore forgot old ones.

**What was built.** An invitation has the id of a roster entry. The member says whether two entries are one person. The phone keeps the highest notice under each enrolment, and
works out every state from those whenever it is asked. A maximum does not depend on order or on repeats, so the bugs about order cannot be written.

## The id

| Option | Outcome |
| --- | --- |
| The uid | It shows her place in the roster, and so roughly its size |
| The token of 0.5.0 | It depends on the phone's key, which is not known when a slip is printed |
| A mark that differs on each slip, which only a phone that has had a notice can recognise | Slips could not be linked. But a second slip before the first notice would need the question, and later work needs an id that both sides have with no notice. Whatever lets a phone recognise a slip at once lets anyone who saw its first slip do so |
| **A keyed hash of the uid** | Chosen. Two slips of one organizer can be linked, which the printed name does anyway. It adds 13 characters |

The id is outside what the handshake hashes. So the agent stores nothing new for an invitation, one that 0.5.0 printed can be printed again with an id, and both papers work.
A notice, which is proved, overrules it. A key for sealed replies or the directory's address can follow it in the code in the same way.

## The serial

| Option | Outcome, by reasoning unless a test is named |
| --- | --- |
| A count for the whole roster | It tells each member how often others change |
| A count for each person, and a restore adds one to an epoch | Two restores of one backup give the same epoch, and an older backup gives a lower one. A copy that goes back unnoticed reuses counts, and then a removal is ignored for good |
| The time of the change | One change under a clock that is a year ahead, and then a restore that forgets it, and her removal is ignored for a year |
| The restore's part chosen when a notice is sent | An old end that waited in the backup would outrank the enrolment that followed it |
| **The time of the last restore, and then the time of the change** | Chosen. It takes 12 bytes. The first try had 8, as one number, and was changed before any agent sent it |

A notice still ranked too low if an unnoticed rollback forgot a change that was made under a fast clock (`rollback-past-a-fast-clock`, now closed), or if the next was made under a slow one. So the second part now comes from receipts too.
Cutting it to the time of sending would let an end that a repair sends again pass her later enrolment. Writing it again at the first receipt would rewrite up to 600,000 rows.
Instead a change that is made offline gets a place in a numbered spell, and the roster's summary keeps one time for each spell.

## Where the prediction was wrong

- **"Enrolling again on the same phone sends no `Replaced`."** Sending nothing loses alerts silently. If she leaves the new enrolment before its reply is entered, or her folder is put back, the phone has only the dead pair, and says "enrolled".
  So that pair gets a fourth notice, `Renewed`. It is no news while the phone has her newer enrolment, and a warning otherwise. It also gives an old enrolment its id, which puts a wrong answer right.
- **"Repeats are dropped by person."** One person may have two entries whose merged texts differ, and an answer can be wrong. So repeats are dropped by entry, and between entries only if the texts are equal.
- **An entry that a restore forgets is never ended.** She is added again, says that she is the same person, and is later cut off. The first version then took her forgotten entry for one that still served her, and hid the warning.
  The serial shows that a restore lies between the two, so her later entry now speaks for the earlier until that is heard of again.
- **Old enrolments "need the same question",** but nobody is joining then. `identify` takes the answer later. Until then, two enrolments from before 0.5.0 that only a name had joined count as two people, and the phone asks about the ended one.

## What a try on real processes found

| Find | Change |
| --- | --- |
| A restore told nobody. A phone whose removal or move it forgot said `NO LONGER ENROLLED` for good while alerts came | The review owes every enrolled phone a notice, as a repair does. "Enrolled" takes the restore's part when it is sent, so no row is rewritten. Ends keep theirs, for the reason in the table above |
| With the clock a year out at either of two restores, a removal was ignored for good | The restore gets its date with the first notices after it, which wait for a receipt anyway. Ends made before then are dated when they are sent |
| An entry from 0.5.0 and a duplicate from 0.6.0 were taken for one, with no restore. Removing the duplicate warned for good | An alert that was sent later ends either guess about an entry. Dropping the guess would let an entry that 0.5.0's restore forgot hide her removal |
| Someone who was removed and added again under 0.5.0 was told `NO LONGER ENROLLED` as a fact | The conversion notes where that release may have gone by the name, and the phone asks |
| A phone whose enrolment a restore forgot says "enrolled" and gets nothing | It is `Unconfirmed` once another enrolment on that phone hears of the restore. Alone, it hears nothing, since the agent has no key for it (`restore-forgets-enrolment`). We thought that needed a public mark. [A secret one](restore-marks.md) closed it |

Telling everyone again has a cost. With 300 people at the default pace, in one run of each, an alert to all that was sent 3 s after the review took 24 s in place of 12 s. An urgent one, sent a little later, took 4 s in both.

**Not done.** Telling every phone its id at the upgrade would spare one question, and cost a notice for each of up to 600,000 people.

**Old pages.** Notices without a serial rank by stamp among those with one token. That had been rejected, because an end could be stamped after her next enrolment, but 0.5.0 tells former phones first.
So five of the bugs are gone on its pages too. Only a repair that sends an end again without the later enrolment's notice can give a false warning there.

**Tests.** `crates/phone/src/simulation/{people,restores,lives,tokens}.rs`, `crates/agent/src/worker/tests/{standings.rs,life/notices.rs}` and `crates/cli/tests/processes/member/people.rs`.
