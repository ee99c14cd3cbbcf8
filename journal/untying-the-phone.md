# Untying the phone

The keeper's `State` had methods in 14 files, each of which could reach every fact and call every other. So the rule for the time could not be read without the rule for the pace, nor that without the status.
The aim was that of [the agent](untying-the-agent.md): no circle of more than three files, with no change of behaviour or of stored formats, and less code. **The last of those was missed.**

## What changed

Lines are those of product code with comments, and without the simulation. A line that moved to another file counts as removed and added.

| | Before | After |
| --- | --- | --- |
| Circles, with methods | 13, 6, 5, 4, 3, 2, 2 | 3, 3, 2, 2, 2 |
| Files with `impl State` | 14 | 6 |
| The keeper | 4,966 | 5,105 |
| Rows | 484 | 450 |
| The store and its migrations | 1,431 | 1,410 |
| Consent | 559 | 553 |

In all, 2,144 lines were removed and 2,222 added.

- **The keeper's parts** each have a type that knows nothing of `State`: `Absences`, `Announcements`, `Erasure`, `Handed`, `Owed`, `Told` and `Unsearched`. One that changes something which must be stored says so in its answer.
- **Questions** go to two views, which `State` fills in for one moment: `Clock` and `Paces`. Neither can change anything.
- **What takes several parts** stays on `State`, in layers: the facts, then the cursor and the health, then the member's acts and the run, and last the reports.
- **The inbox** needed a member only to ask who is who, so it takes `People`, and an alert has a file of its own.
- **Rows** are a table that knows no state, with one file above it that maps the state onto them. The conversion from 0.7.0 goes from bytes to bytes, with frozen types.

## How a part reaches the facts

| Option | For | Against |
| --- | --- | --- |
| Only reorder the methods of `State` into layers | The count passes, and no line is added | Every method still reaches every fact |
| Free functions that take `State` | No `impl State` is left | The same, under another name |
| **Types that take what they need** | A signature says what a rule depends on | Longer signatures, and the glue moves to `State` |

## Why it is longer

The agent's untying had warned that structure alone adds lines, and it did so again: the first pass at the keeper added 191. Most were signatures, the two views, and the imports of four more files.
The agent won its lines back from what it said many times. The phone had little of that: a struct that only the first migration needed, the frame of two conversions, four ways to list replies and two to go back.
Joining small files would have closed the gap, and made nothing simpler.

## What is still tied

- The migrations from 0.1.0 to 0.5.0 build today's `Member`, `People` and `State`, and that of 0.6.0's word builds today's `Consent`. The archives of old releases are what would catch a change to those.
- What a missing row means is decided as the state is read, by today's rules. That covers the alerts that 0.7.0 had yet to judge, which must pass through today's inbox.
- `Owed` and `Handed` have fields that the cursor's code sets directly.
- `Consent` spans three files, and the inbox two.
