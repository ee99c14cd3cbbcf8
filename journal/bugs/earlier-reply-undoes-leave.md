# A reply from before she left undid her opt-out

**Found by** a model testing the fix of [member-app-leave-voids-new-invitation](member-app-leave-voids-new-invitation.md). No release had it.

**How it showed.** She answered a second slip while the agent was off, left, and had her leave codes entered. The reply then came from the drop, and enrolled a pair whose keys she had erased.

**Cause.** Her phone's answer to an open slip was taken for a later word than her leave, but no code says which came first. And a leave that matched nobody was kept only if it was posted.

**Fix.** Leaves that are entered by hand are kept too. That alone would fail if only the first leave arrived, so the drop never undoes an opt-out: the answer waits as `after_leaving`.

**Cost.** Someone who leaves and then joins with her slip waits for the organizer. If only the first leave has arrived, an organizer who accepts the old reply without checking the phone still enrols it.

**Tests.** `a_reply_from_before_she_left_does_not_undo_her_leaving`. The earlier fix's test now expects the question for her own phone too.

**What the fix broke.** With her leave code pasted before her reply, both now say that she is opted out, and the console counted her twice. The browser test "a leave code is taken beside its reply code" caught that. The console now counts people by id.
