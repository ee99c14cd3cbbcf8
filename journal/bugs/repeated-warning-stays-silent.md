# A warning that returned after an all-clear made no sound

**Found** by a model that tested the phone. A desk said "evacuate", then "all clear", and then "evacuate" again. The last came by one organizer, and was folded under another's copy of the first. So the phone's last word was "all clear".

**Cause.** A copy may stand for a correction only if nothing that this corrects came after it. That test left out versions that were themselves folded, although their twins had rung. It also passed when she had deleted them.

**Fix.** Every corrected version counts. If the phone holds none, a correction folds only under another correction.

**Cost.** A correction can ring twice if its copies come in an unusual order.

**Test.** `a_warning_that_returns_after_an_all_clear_rings_again`.
