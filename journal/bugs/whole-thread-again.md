# Open: a whole thread is handed in again after a restore

It is what remains of [old-correction-again](old-correction-again.md). The backup is older than the first alert, a script repeats that alert and a correction for a group, and someone has joined the group since.

**Why the agent cannot tell.** The store and the requests are the same as for a new thread. Refusing them would refuse such corrections for ever after one restore.

**What could work, and was not built for lack of time.** Every correction could carry a fixed number of hashes of the corrections that it outranks, padded at random, which a phone can test only once it has that correction.
Plain tags will not do, since they tell a member of corrections that went to others. It changes the format, and lengthens every correction.

**Test.** `nor_does_a_repeat_of_a_thread_that_the_backup_knows_nothing_of`, which is expected to fail.

**A second model** weighed four fixes that keep the format, on paper, and built none.

| Option | Why not |
| --- | --- |
| Pad the list of plain tags with random ones | A true tag recurs in two corrections and a fresh one does not. A fixed pad shows when it is replaced |
| Rank such a correction just above its original | A new correction in a repeated thread then loses to a forgotten one |
| Refuse it for some weeks after a restore | A script's new corrections fail too, and leave a wrong text standing on every phone |
| Derive each tag from the one before | A keyed correction's tag must follow from its draft, so it covers only an unkeyed successor |
