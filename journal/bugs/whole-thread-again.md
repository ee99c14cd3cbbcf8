# A whole thread was handed in again after a restore

It is what remains of [old-correction-again](old-correction-again.md). The backup is older than the first alert, a script repeats that alert and a correction for a group, and someone has joined the group since.

**Why the agent cannot tell.** The store and the requests are the same as for a new thread. Refusing them would refuse such corrections for ever after one restore.

**Fix.** The caller can tell. A correction may carry `written_ms`, which caps its revision, so a repeat gets about the revision that it first had, and stays below what followed it. A new one is dated now, and beats whatever the restore forgot.
Once a store has been reviewed, a keyed correction with its own audience is refused without that date if its alert is older than the review, as before, or has a key, since only a keyed alert can come again under its old stem. The refusal says what to add.

**Cost.** A script that corrects keyed alerts for other audiences must pass the date, from the first restore on. Corrections for `recipients_of`, and the console's, need none. A script that dates each retry anew defeats it.
We weighed ending the refusal a month after the review. But phones keep alerts for longer, so that would have kept the bug behind a timer.

**Tests.** `nor_does_a_repeat_of_a_thread_that_the_backup_knows_nothing_of`, which was expected to fail, and `a_dated_correction_beats_what_a_restore_forgot_and_is_refused_if_a_later_one_is_known`.

## Before that

**What was built.** In [experiments/blind-outranks](../../experiments/blind-outranks), every correction carries a secret, and four hashes of the corrections that it outranks, padded, which a phone can test only once it has that correction.
Plain tags will not do, since they tell a member of corrections that went to others. With it the bug's test passes. The phone's part compiles, and was not run. It was not taken:

| Fault | Shown by |
| --- | --- |
| The bug is back once four more keyed corrections lie between. A list that grows would tell him how many there were | A test in the patch |
| A correction that goes in an alert's place no longer passes for a plain alert, so she learns of a version that she was never sent. Hiding that costs every alert 27 bytes or more of a 204-byte column | A test in the patch |
| A phone of 0.6.0 takes the twelve new words for tags, so about one later correction in 5,500 would lose to an older one. With a new header it would drop every correction | Reading |

The agent cannot tell this repeat from a new correction in a repeated thread, which must win. But the patch shows that a phone could.

**A second model** weighed four fixes that keep the format, on paper, and built none.

| Option | Why not |
| --- | --- |
| Pad the list of plain tags with random ones | A true tag recurs in two corrections and a fresh one does not. A fixed pad shows when it is replaced |
| Rank such a correction just above its original | A new correction in a repeated thread then loses to a forgotten one |
| Refuse it for some weeks after a restore | A script's new corrections fail too, and leave a wrong text standing on every phone |
| Derive each tag from the one before | A keyed correction's tag must follow from its draft, so it covers only an unkeyed successor |
