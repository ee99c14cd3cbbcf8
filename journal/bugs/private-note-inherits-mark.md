# A private note took the mark of a version that never went

**Found** by a model that tested the agent. A desk sent organizers a private note, scheduled a marked correction, and then cancelled that or edited it with `--pass-on false`. Her next words reached every follower's members.

**Cause.** A correction was marked if any row of its series was, even a cancelled one or the row that was being edited.

**Fix.** It is marked only if a follower may hold a marked version. An edit that tries to take off such a mark is refused. The answer to a draft says whether it is marked.

**Cost.** A correction that replaces a marked alert which is only scheduled must be marked itself. The command warns of that, and the console ticks the box.

**Test.** `a_mark_that_no_follower_got_is_not_inherited` and `an_edit_that_would_take_off_a_mark_that_must_stay_is_refused`.
