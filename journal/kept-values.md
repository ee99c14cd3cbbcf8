# A merged alert keeps its values

**The problem.** A text is made from the roster when its turn comes, and again after a shard's repair. So a change to the roster changed alerts that the organizer had confirmed.

| Option, on paper but for the last | Outcome |
| --- | --- |
| Write everyone's values when the alert starts | Every large alert pays for a write that grows with the roster. A scheduled alert must start on a full disk. Removing a person would have to search every alert |
| Keep a history of each person | Old details stay whether or not an alert needs them, and "take the new" needs exceptions anyway |
| Copy the old value in the commit that changes it | A list is applied in slices, with its headings first. In between, `{{Block}}` means neither the old thing nor the new. The answers would have to be stored too |
| **Copy it while the change is vetted** | Chosen |

A copy of the present value makes no difference to any text. So it can be written early, a slice at a time, and needs no undoing if the list is refused or the agent crashes. The same holds for dropping such a copy.
Details cannot change while a list is vetted, and the commit vets it again if a merged alert has come meanwhile. Rows are by person, so a removal deletes one row. No stored row changes its form.

| Her text | A change to a value in it |
| --- | --- |
| Is scheduled or unsaved | Is a question: `keep` or `take_new` |
| Is saved or has expired | Is kept from it, for repairs |
| Already keeps another value | Does not bear on it. So mending the second ballot's code leaves the first ballot alone |
| Has no value | Fills it in, unless the answer is `keep` |
| Is scheduled for a group that she is not in yet | Follows the answer, if others have raised the question |

A correction is a new text, which she previews, so it has today's values. An edit keeps what its alert kept.

**Cost.** An alert whose values never change stores nothing more. Otherwise each person has a row, with a value for each such alert until that is erased, and erasing it reads all those rows in one step.
The first change of details after a start reads all alerts once, to find the merged ones. `surge --load kept` measures a large alert whose values all change.
