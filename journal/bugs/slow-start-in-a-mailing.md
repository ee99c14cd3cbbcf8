# An agent reads a whole mailing before it sends (open)

**Found by** [timing the largest agent](../largest-agent.md#after-a-kill), which lists the three things that read it all.

**One attempt** is in [experiments/early-start](../../experiments/early-start). It keeps the format: the agent proves the table of alerts, sends the newest 64, and checks the rest afterwards. Only the bug's test uses it.

| Calls to the disk | 500 letters | 4,000 |
| --- | --- | --- |
| Until the table is proved | 108 | 816 |
| Until the first column | 108 | 1,619 |
| Until all is checked and queued | 216 | 10,630 |

So it still grows with the mailing. It would also send before a lost write in another table is noticed, and pass over an older urgent alert. Sums for blocks were not built, for lack of time.

A second reading found what a fix needs beyond a sum for each block of alerts:

- Accepting an alert looks its id up in the index, which also has one sum, and is read whole. Its keys are hashes, so it needs blocks of its own.
- A lost write anywhere calls for a review before anything goes. Sending after only some blocks are proved must show that the others cannot hold a cancel or a correction of what is sent.
- A cut-off or an edit takes people out of the sender and queues the others again. It takes every open alert to be in the sender, so one that is not yet read would be queued twice.

**Test.** `a_start_reads_no_more_before_its_first_column_when_more_letters_are_queued`, expected to fail.
