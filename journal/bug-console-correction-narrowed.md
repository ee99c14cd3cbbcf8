# "Yes, use mine" sent her correction only to the group that a colleague had corrected

**Found by** a model using the console beside the command line. It came with the fix of [N27](bug-use-mine.md).

**How it showed.** She was correcting an alert to everyone when a colleague corrected it for one group. Hers then went to that group alone, and the others kept the wrong text.

**Cause.** The page moved her draft on to the newest correction, and a correction goes to the recipients of what it names.

**Fix.** That step is gone. Her draft stays about the alert that she chose, and gives the newest version only as `seen`. An edit that turns into a correction took the same step, and no longer does. The agent already corrects a replaced alert through what replaced it.

**Test.** "her correction still goes to all, after a colleague's to one group" in `colleagues.test.js`, which failed before the fix, and "so it goes to all her audience".
