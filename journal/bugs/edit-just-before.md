# A colleague's edit just before hers counted as seen

**Found by** a model testing the console, as a draft that got stuck. Three cases were then shown on real processes.

| A colleague edited a scheduled correction | What happened |
| --- | --- |
| In the 2 s between Sent's last poll and her press of Edit | Every Send was refused: "That alert has since been changed" |
| In the 2 s before she pressed Correct on its original | Hers was taken with no question about the colleague's text |
| And then corrected the same original for other people | The question quoted only that, and not the edit that hers would replace |

**Cause.** A draft took its alert from the card, but fetched the newest version afresh and noted that as seen. So there was no question, which is also what moves a draft on to an alert's new id. And the question told only of the newest version.

**Fix.** A version counts as seen only if the card named it. An edit of the draft's own alert is always in the question.

**A wrong guess.** We expected a stuck draft too if the correction for others came before the edit. Tried on the old code, it led to the right question.

**Also found,** by the first form of these tests: a poll that was answered after she had left Sent filled the hidden screen again, where texts would outlast their erasure. It now clears it.

**Cost.** None.

**Tests.** "she is asked about an edit that came just before she pressed Edit" and the next three, in `browser/colleagues.test.js`.
