# A restore is marked in every channel

**The problem.** A restore forgets whoever enrolled after its backup. Her phone said "enrolled" and got nothing (`restore-forgets-enrolment`, now closed). The restored agent has no key for her, and does not know her bucket.

All options but the last were weighed on paper.

| Option | Outcome |
| --- | --- |
| A public mark, in the directory or in the pages | Relays learn of each restore, and in pages they learn which columns are real |
| A regular notice to everyone, whose absence is the warning | Up to 600,000 notices each time, and an agent that is off looks like one that forgot her |
| Each phone's pair comes from a key that the backup has | The agent still lacks her public key, and old keys could never be erased |
| **One secret mark in each channel** | Chosen. It costs one column in each channel for each restore, and 16 bytes in each "enrolled" |

## When it goes

| Order | Outcome |
| --- | --- |
| Before the notices | Every phone warns until its own comes |
| After its own channel's notices | Its delay counts a member's neighbours. A layout can move her, so the key must serve a whole bucket, and one who reads whole pages would see every channel's backlog |
| **After all notices, in all channels at once, and ahead of every alert** | Chosen. Its time shows only how long the whole roster took. An urgent alert can wait one column for it |

So marks wait while any shard with a member in it is stalled. They begin again after a restart or a new layout, until one sender has saved them all. A repair needs none: after void pages a phone is unconfirmed anyway.

The phone says `Unconfirmed`, and not `Removed`, because a newer backup may have her. The next alert clears the warning.
The mark is a column of its own with a plain signature, so it does not depend on how alerts are packed. 

## What a try on real processes found

We had thought that a phone with no mark key must be from an older release. But an urgent alert passed a new member's notice, and the agent was then lost. Her phone said "enrolled" by that alert, and could read no mark.
Such an enrolment is now unconfirmed ten minutes after its latest alert. The key could have gone in the invitation, but then whoever saw a slip could see each restore, in every bucket.

A phone with two people, both in the backup, said `Unconfirmed` from the first one's notice until the second one's: 4 s among 155 people at the light pace. That was the guess from before marks.
It is now made only by a phone that may miss the mark: one with no mark key, one that has missed pages, and one that has read only digests.

## Saying only what is known

A later try found `Unconfirmed` said of enrolments that the organizer had: in a household with no mark key, after the pages with the notice were pruned, and when the notice was ten minutes late. One word stood for a fact and for three guesses.

| Option | Outcome |
| --- | --- |
| Drop the guesses | A forgotten enrolment says "enrolled" in each of those cases |
| Wait longer before guessing | No wait is long enough for every roster |
| **A state of its own, `Unknown`** | Chosen. It still warns, and says that the phone cannot tell |

`Unconfirmed` now needs every page since the restore or repair, so each enrolment keeps the time up to which pages were pruned. Before, one pruned page made a phone guess for ever.
Writing that rule down showed the opposite fault: someone who joined after the mark brought a mark key, and the phone then awaited a mark that had passed, calling a forgotten housemate "enrolled".

**Tests.** `crates/notification/src/mark.rs`, `crates/agent/src/worker/tests/standings.rs`, `crates/phone/src/simulation/restores.rs` and `crates/cli/tests/processes/member/people.rs`.
