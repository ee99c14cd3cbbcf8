# Only the organizer says what is a renaming

**The problem.** A group was only a name that people have. When people lost a name that a scheduled alert left out, the agent guessed whether it had been renamed.
Two tests made the same calls under other names and wanted opposite results, so no guess could pass both ([bugs/false-heir.md](bugs/false-heir.md)). Each patch to the guess added
state that the next version of the alert had to inherit, and some version always dropped it (`renaming-forgotten`).

**The plan** was to give groups and fields ids, to refuse a change that takes people out of a named group until it says "renamed" or "left", and to let a renaming keep the id.
The question was built as planned. The ids were not.

## What a renaming does to those whom the change leaves alone

| Option | Result |
| --- | --- |
| The old and the new name share an id, and people keep whichever they have | The roster shows two groups that are one. A filter would have to read two fields at once. Not built |
| Everyone who has the old name gets the new one | A name means one thing at any time. It is a write for each such person, which the staged import already does whole or not at all. Chosen |

On 200,000 people, in a debug build on a shared machine, renaming a value that all of them have took 9.9 s, once. Importing them took 10.3 s.

## Why there are no ids

These were weighed by reading, and only the last was built.

| Option | Result |
| --- | --- |
| A table of ids for groups and fields | It misses values. `Spanish` becoming `ES` is the same bug, and most fields have a value for each person. It misses drafts, scripts and cancelled alerts that are written again, which hold names. And a damaged table would leave every alert naming nothing |
| A numbered log of renamings, with each alert noting how far it had read | Every reader of an alert's audience would have to remember to translate it |
| Rewrite the scheduled alerts in the import's commit | An alert always holds today's names, so there is nothing to inherit or forget, and no names to number in the migration. Chosen |

Once a renaming is whole, the name is as good as an id. What an id would have given a draft comes from one row of old names, each leading to today's.
If that row is lost, a draft with an old name is refused, as for any group that nobody has.

A wrong first guess: an old name was to lead to the new one whenever nobody had it. But `Stewards` is renamed `Former stewards`, new stewards are elected, and that group is later emptied.
An alert to `Stewards` would then have gone to the former ones. So an old name is forgotten for good in the write that gives it to anyone.

What this leaves: a draft that says `Stewards` after the name was given again goes to today's stewards, as its preview shows.

## When she is asked

Asking only if people gain another name in the same change misses a renaming in two steps: add `Owners`, and then take `Landlords` away. So any loss is a question.
A program that never renames passes `{"left": true}`. "Renamed" does not cover people who lose the old name and do not get the new one, since a slip in the new name would let them all in.

The life's first rule, that only a scheduled alert asks, failed on seed 50. A correction that waits for its original's receipts has not yet chosen its texts, so it rightly asks too.

The check runs over the staged slices, and starts again if an alert has come to name more before the commit.

## Corrections

Nobody is asked once an alert has gone, so a correction that restates "all but Landlords" could still let in people who were moved meanwhile. An alert therefore notes, as it starts, whom each exception
kept out, and a later version with the same exception keeps them out. That is a record and no guess: they never had the wrong text. The reverse was rejected. A correction to a group does not go
to those who have left it, since she gave that audience in place of the alert's recipients.

The migration runs 0.5.0's guess one last time and puts its result in the same record. On a backup made by 0.5.0, four alerts keep their 5, 6, 7 and 5 recipients.
That alone was too little. Tried on real processes, someone who joined a guessed heir after the upgrade got the alert, whom 0.5.0 kept out, and the advised `org rename` was refused once nobody had the old name.
So the migration also writes the heir into the alert's exceptions, where she can see and undo it, and a name that only an alert still has can be renamed. It writes only an heir that has most of the old group or field:
0.5.0 dropped a lesser guess as soon as an outsider joined, and making that one last would lose alerts.

## `{{Group}}`

It showed hand-made groups to someone whom the column had given none, on the guess that she had been moved. A blank cell and a private label look the same, so the guess is gone.
Taking it out whole broke a browser test that moves someone from North to a new South and expects `{{Group}}` to follow, as any organizer would. So for a time that edit noted the new group as her field.
That was a guess too: an edit that takes her group and adds just one private label looks the same, and the merge showed her the label.
Now a merge says that she has no value until `--field Group=NAME` gives one.

## Headings that are no fields

`org rename field Name Nombre` changed nobody, since no person has such a field, but it rewrote `{{Name}}` in scheduled texts, which could then be made for nobody. A heading that stands for the id, the name or groups
is now renamed only by a list that has the new heading in that role. A value under a heading for groups is renamed as its group.

**Tests.** `worker/tests/renamings.rs`, `processes/console/renamings.rs` and `importing.test.js`. The organizer's life now predicts each question, and its model of who gets an alert has no exceptions for guesses.
