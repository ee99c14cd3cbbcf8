# "Yes, use mine" sent her correction only to the group that a colleague had corrected

**Found by** a model using the console beside the command line. It came with the fix of [N27](bug-use-mine.md).

**How it showed.** She was correcting an alert to everyone when a colleague corrected it for one group. Hers then went to that group alone, and the others kept the wrong text.

**Cause.** The page moved her draft on to the newest correction, and a correction goes to the recipients of what it names.

**Fix.** The draft moves on only to a correction that is known to be for all of her recipients: one that replaced the alert, or went to its recipients or to everyone. Otherwise it stays, and the question says that others keep the colleague's text.
An edit that turns into a correction follows the same rule.

**What failed.** We first never moved on, having misread the agent's rule for a replaced alert: it refuses that, and does not forward it. A tester found that her correction could then never be sent.

**Test.** "her correction still goes to all, after a colleague's to one group" in `colleagues.test.js`, which failed before the fix, "so it goes to all her audience" and "hers takes the place of a colleague's".
