# An alert goes to those whom it can reach

**Problem.** Up to 0.7.0, a draft was refused if any group, value or person in it led to nobody, on the reasoning that this must be a typing mistake.
A feed's flood warning to three postcodes therefore reached nobody when one postcode had no members. So did a list in which one person had lost her phone.

| Option | Why not, or why |
| --- | --- |
| Keep refusing, with a switch to allow it | The default would still lose a warning, and a feed has nobody to read the refusal |
| Send, and say nothing | A misspelt group would go unnoticed |
| **Send, and list what led to nobody** | Chosen. A missing name can only shrink the audience, and a second alert mends that |

An exception that matches nobody is still refused, since that mistake widens the audience, and what has gone cannot be taken back. So is an unknown field, because a filter that passes blanks would then pass everyone.

**The answer's form.** One entry for each reason, with a count and the first 100 names. In one flat list, thousands of unknown ids would have hidden the one misspelt group.
Names are judged against the alert's recipients, and not only against the roster. So a group in which nobody has enrolled is reported too, and a keyed repeat still names someone who has enrolled since the alert went.
The list is not stored: that would have changed the alert's row, for ids that belong to nobody. The cost is that a repeat calls someone unknown who got the alert and has since been removed.

**What it replaced.** Edits had a special case that excused people who had lost their phones since the alert was written. That is gone.

**Previews.** A preview said "it will wait" during a restore's review, and the send was then refused, because only the send asked whether the agent may send.
Both now ask the same two questions, of permission and of room. The preview reports a refusal in a field and does not fail, so that an audience can still be looked at during a review.
