# An agent reads a whole mailing before it sends (open)

**Found by** [timing the largest agent](../largest-agent.md#after-a-kill), which lists the three things that read it all.

**No fix was built,** for lack of time. A second reading found what one needs beyond a sum for each block of alerts:

- Accepting an alert looks its id up in the index, which also has one sum, and is read whole. Its keys are hashes, so it needs blocks of its own.
- A lost write anywhere calls for a review before anything goes. Sending after only some blocks are proved must show that the others cannot hold a cancel or a correction of what is sent.
- A cut-off or an edit takes people out of the sender and queues the others again. It takes every open alert to be in the sender, so one that is not yet read would be queued twice.

**Test.** `a_start_reads_no_more_before_its_first_column_when_more_letters_are_queued`, expected to fail.
