# One lost write beat the right second copy, and the status said "nothing lost"

**Closed in 0.6.0,** with `write-lost-twice`, by [a sum of all rows](../whole-store.md). What follows is the mend of 0.5.0.

**Found by** a model testing damaged stores.

**How it showed.** A scheduled alert was edited, and one block of the first copy kept its earlier content. The next start wrote that over the second copy, and sent the text from before the edit.

**Cause.** [Seals tell which copy is right](flipped-bit.md) only if one fails to open. Of two that opened, the first won.

**Fix.** Two that open and differ are a lost write. So is a row that only one copy has, unless the other has it under a damaged number: it may have been added or deleted.
The store notes that in a row of its own before it makes the copies agree. The agent then acts as a folder that was put back: it offers only cover until a review, and replaces no backup until `org repair`.

| Where copies are compared | Which |
| --- | --- |
| A start, a reload or a change of passphrase | All |
| Before the first link | The settings, which hold the proxy |
| A rebuild, unless just one table is broken | All if both tables are sound, and then it keeps the rows of both. Otherwise those that both have. Comparing only their counts missed a block that moved one row in and another out |
| A running agent | Each row that it reads |

A counter in each row would tell which is newer. We set that aside on paper, since it changes every row's format.

**Limits.** A write that both copies lose leaves nothing to compare, so a cancelled alert is then sent (`write-lost-twice`). Its test is expected to fail. No fix was tried: it needs a sum of all rows, which changes the format.

**Cost.** A running agent looks each row up twice. A review is asked for even when the copy that was kept is the newer. A start keeps the first of two that differ and a rebuild the second, so either can undo a change that the review must then redo.

**Tests.** The last three in `worker/tests/damage.rs`, which fail without the fix, and `a_proxy_whose_write_was_lost_is_not_dialled_round`.
