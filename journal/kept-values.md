# A merged alert keeps its values

This describes release 0.7.0. [Snapshots](merged-snapshots.md) have replaced it.

**The problem.** A text is made from the roster when its turn comes, and again after a shard's repair. So a change to the roster changed alerts that the organizer had confirmed.

| Option, on paper but for the last | Outcome |
| --- | --- |
| Write everyone's values when the alert starts | Every large alert pays for a write that grows with the roster. A scheduled alert must start on a full disk. Removing a person would have to search every alert |
| Keep a history of each person | Old details stay whether or not an alert needs them, and "take the new" needs exceptions anyway |
| Copy the old value in the commit that changes it | A list is applied in slices, with its headings first. In between, `{{Block}}` means neither the old thing nor the new. The answers would have to be stored too |
| **Copy it while the change is vetted** | Chosen |

A copy of the present value makes no difference to any text. So it can be written early, a slice at a time, and needs no undoing if the list is refused or the agent crashes. The same holds for dropping such a copy.
Details cannot change while a list is vetted, and the commit vets it again if a merged alert has come meanwhile. Rows are by person, so a removal deletes one row.

## Editions

At first a copy belonged to one alert, one spelling and one reader. That left [eight holes](bugs/kept-values-have-holes.md), since each of the three can change later.
Now `keep` gives every series that merges the field an **edition** of it: the whole field as it was. The list's commit writes that, with the number of the first person who came later.
From then on every change to the field is copied for the edition, whoever the audience is and whatever the text says. A copy has all spellings of the field.
A `keep` that names no field makes editions only of those that change for someone who is already on the roster.
If it settles no question, scheduled alerts [hold its newcomers](bugs/newcomer-before-the-list.md) instead.

| Her text | A change to a value in it |
| --- | --- |
| Is scheduled or unsaved | Is a question: `keep` or `take_new` |
| Is saved or has expired | Is kept from it, for repairs |
| Has another value in its edition | Does not bear on it |
| Has an edition, and a later alert has a later list | Does not bear on it. So mending the second ballot leaves the first alone |
| Has no value | Fills it in. In an edition only `take_new` does, and a newcomer is a question |

A correction has its series' editions. Without one it has today's values, since mending a value and sending a correction is the usual way to put it right.
So if a ballot is saved, and the next list is then imported with no answer, a correction has the next codes, as its preview shows. Nothing stored tells those two cases apart.

**Cost.** An alert whose values never change stores nothing more. Otherwise each person has a row, with a value for each such alert or edition until that is erased, and erasing it reads all those rows in one step.
The first change of details after a start reads all alerts once, to find the merged ones. `surge --load kept` measures a large alert whose values all change.
