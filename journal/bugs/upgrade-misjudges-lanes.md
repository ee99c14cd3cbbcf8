# `fed upgrade` misjudged lanes

**Problem.** Directories up to 0.5.0 list lanes and no roster sizes, so the upgrade works back from lanes. Releases had two rules for them, and the upgrade guessed one for everyone, from the newest version's total.

| History, with about 300 organizers | Worst error in one organizer's lanes |
| --- | --- |
| A committee of 630,000 members, then `fed set --selection rota` | 4 times |
| A rota that 0.4.0 founded | 3 times |
| A committee, then the rota, then one organizer resized | 15 times |
| A rota founded with `--members` far above its rosters | 3.2 times |
| A committee whose pace was lowered | 17.5 times |

**Fix.** Each organizer's lanes are read by the version that gave them, which bounds her roster. The total of members only moves her within those bounds. Tests hold these histories to 2.5 times, and 0.5.0's rota to 1.25.

**Limit.** A city's committee gave six lanes to every roster over 54,500. Those now get from 17 to over 300, and nothing in a directory tells them apart: a roster of 318,000 gets 31 for 105. So the tests hold them to their mean, and `fed upgrade` names them for `resize-organizer`.

**Since 0.8.0** only release 0.7.0 has `fed upgrade`. [Deleting old code](../deleting-old-code.md) says why.
