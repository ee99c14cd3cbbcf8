# A cut during her upload used up her probes

**Found by** a model that tested [the rules for one upload](../one-upload.md), which had brought it in. After her link was out for 8 to 30 s during the upload of her question, her alert took 35 to 57 s from the link's return. Release 0.8.0 took under 4 s.

**Cause.** An overdue upload allows her three more dials, and then one a minute. The three were spent on the dead link, so she dialled nobody once it was back.

**Fix.** While she uploads, a dial that nothing answers is not counted if no other line has heard anything since, and no handshake has been lost. On real processes, nine outages of 8 to 45 s on links of 128 kbit/s to 2 Mbit/s then cost 4.4 s at most.

A full link can look cut, so each rule was also tried on the simulated link that 60 phones share, with 28 seeds for its losses.

| An unanswered dial on a silent link | Runs with a late phone |
| --- | --- |
| Counts, as before | 4 |
| Clears the count | 4 |
| Is not counted | 3 |
| **Is not counted unless a handshake was lost** | **3** |
| Is not counted unless two lines crawl | 5 |
| Clears the count unless a handshake was lost | 6 |

Those differences are chance. The second and third rules failed on the seed that the tests use, and the fourth passed. So the choice among them shows nothing more than that none makes a full link worse.

**Cost.** While her link is cut she dials twice in 5.5 s. At first the rule held for phones with no upload too, and we narrowed it when 600 real phones on a shared link did worse after a cut.
In that trial, one notification of about 920 was late in 2 of 7 runs with the wide rule, in 1 of 12 with the narrow one, and in none of 6 with neither. Those are too few to say what the narrow rule costs.

**What is left.** After three outages in a row she blames her link, and took 12.6 s where 0.8.0 took 4.4. That was one run, before this fix.

**Test.** `nor_does_a_long_cut_of_her_link_during_her_upload`.
