# After a restore, a repeated correction passed for the last word

**Found by** reading, when [revisions](../revisions.md) were designed.

**How it showed.** A script handed in a keyed correction for a group again. Someone who had joined the group since took it for newer than the correction that had followed it.

**Cause.** The restored store had forgotten the key, and his phone had never been told of that correction.

**Fix.** A review notes which alerts the store had. A keyed correction of one of those gets 409 if it has an audience of its own, and says to send it without the key if it is the last word. [whole-thread-again](whole-thread-again.md) is what remains.

**Cost.** A new correction of that kind is refused too, unless it says that [its key is new](console-cannot-correct-after-restore.md).

**Tests.** `nobody_is_told_of_a_correction_that_was_not_for_her_and_a_repeat_does_not_bring_it_to_her`.
