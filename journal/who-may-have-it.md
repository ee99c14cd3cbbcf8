# Who may have an alert

## The problem

In 0.3.0 an alert was cancelled at 48 of 132, and "Sorry, ignore my last message" went to all 132. For 74 the last message was another, true warning.
One flag said that *all* unsaved recipients might have the alert. It was set for good by a restart, by any change of a recipient's phone,
and by the first cohort's record that was saved, which is nearly every alert to a group. We had called too many the safe error. It is not.

## Options

These were weighed on paper.

| Option | Why not |
| --- | --- |
| Everyone who was handed to a packer | A packer holds twelve columns or more, which is all of any ordinary roster |
| Ask the packers at the cancel, and keep nothing | Exact, but a crash loses it |
| Write each draft's people before it is offered | Exact across a crash, but one sync for every few buckets signed: about a hundred a round |
| Keep the columns' hashes, and read old receipts after a crash | Exact, but it needs the same syncs, and what she asks relays for would show that she was sending |
| **Write generously ahead, and narrow from memory** | Taken |

The row has a set of people. Before a column is left for the links, all whom it could show the alert to are in that set on disk. When one is missing,
as many of every bucket are added, 20 at least, so a roster of 2,000 should cost one sync and a long list about one a round. An alert to 16 or fewer is written
whole with its acceptance, and costs none. The syncs were not timed in a surge.

When the alert ends, or the agent is told to stop, the set is narrowed to those whose columns are unanswered or whose cohort's record was saved.
A column can show an alert to more than its own records, since published records wait for their text, so the packer answers that question.

| With 1,200 recipients, in `worker/tests/corrections.rs` | 0.3.0 corrects for | Now |
| --- | --- | --- |
| A stop, or a cut-off, with an offer under way | All | Exactly those who have it |
| A stalled shard | All | Those in its unanswered offer |
| A crash in the first round | All | Under half: that offer, and the next, which was ready |
| One bucket's cohorts saved, of 300 recipients (`keys.rs`) | All | Exactly that bucket |

## Columns that no receipt accounts for

The packer took a missed head for one that no page had, and cleared those who waited for it. That was wrong in three ways, and each left people with an alert and without its correction:

| How a missed column was published | The fix |
| --- | --- |
| Its receipt was skipped, as after a gap | The table tells the packer whether a relay may have seen a copy (`missed`) or not (`withdraw`) |
| A lost round's leader published it later | The same. From the first such *stray*, every record of that alert and bucket that waits for another column is unsure |
| The links took it from the handoff while the table gave it back | A column leaves the handoff first, and the table in a later step |

The unsure were also collected only when some column was saved, so a cancel could discard them. The price is that all who were offered in a lost round count as unsure until they are saved, though most were not in its page.
Watching later receipts for the lost columns' hashes would be exact only after the correction has gone. [lost-rounds.md](lost-rounds.md) has the tests.

## What is left

- A cohort's record stands for its whole bucket. A newcomer there who is in no cohort is counted although her own record may have missed.
- A full disk must not stop an accepted alert, so it goes without the write. After a crash [everyone is then counted](bugs/full-disk-correction.md).
- On a rota, a column that its own round's page lacks makes nobody unsure, since that is any late offer. A leader that lies can publish it after the correction has gone. It could as well withhold the correction.
- A restored store cannot know, and counts everyone.

In each case of too many, the phone says that it lacks the original.

## Series

A phone may lack any part of a series, so every correction names the first alert, and times rise strictly within it. We first had each name the one before.
A phone that held the original, and missed a correction that was itself replaced, would then never have marked the original.

## Forms that were left open

An edit already gave an alert a new id, so the id is its version. A version field would have kept every old program working, and left each
of them overwriting colleagues. We refuse an outdated id instead. The new id is a keyed hash of the old one and the draft, so a retry after a lost answer is known for a repeat.
