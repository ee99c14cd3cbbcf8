# After a lost write, the review spoke of a backup that did not exist

**Found by** a model testing damaged stores.

**How it showed.** The review said "The backup is from an earlier release", and did not ask her to check any text. The status said "All else goes on" while nothing was sent.

**Cause.** A [lost write](lost-write.md) asks for a review with no date, which used to mean a backup by 0.1 or 0.2.

**Fix.** A review with no date names both causes and lists what to check, texts included. The status says that all else goes on only if no review is due. The store does not record which cause it was.

**Test.** `a_write_that_either_copy_has_lost_needs_a_review`, which fails without the fix.
