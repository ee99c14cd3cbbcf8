# "Yes, use mine" sent her correction only to the group that a colleague had corrected

**Found by** a model using the console beside the command line. It came with the fix of [N27](use-mine.md).

**How it showed.** She was correcting an alert to everyone when a colleague corrected it for one group. Hers then went to that group alone, and the others kept the wrong text.

**Cause.** The page moved her draft on to the newest correction, and a correction goes to the recipients of what it names.

**Fix.** The draft moves on only to a correction that went to just that alert's recipients, or that replaced it. Otherwise it stays, and the question says that others keep the colleague's text. If a replacement is for more people, the question gives both counts.
An edit that turns into a correction follows the same rule.

**What failed.** We first never moved on, having misread the agent's rule for a replaced alert: it refuses that, and does not forward it. A tester found that her correction could then never be sent.
We then also moved on to any correction for everyone, or for any alert's recipients. The next tester had a text for one person go to all.

**Test.** "her correction still goes to all, after a colleague's to one group" in `colleagues.test.js`, which failed before the fix, "so it goes to all her audience" "hers takes the place of a colleague's" and "what she wrote for one person goes to no others".
