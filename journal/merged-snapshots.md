# A merged alert's values are a snapshot

**The problem.** Up to 0.7.0 a text was made from the roster when its turn came. [Copies of changed values](kept-values.md) protected it, if the organizer had answered a question at the right import.
A vote that had finished raised no question, so its correction went out with the next vote's codes. Each earlier hole had been closed with another rule about what a list meant, and those rules had grown to 945 lines in five files.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Outcome |
| --- | --- |
| Keep the copies, and ask about finished alerts too | Every import after any merged alert would ask, and the rules would stay |
| A row for each person, with all her alerts' values | A removal deletes one row, but an alert to 600,000 writes 600,000 rows |
| One snapshot for a series, overwritten by "today's values" | A correction with wrong values that is cancelled unsent would leave them for the next one |
| The whole column, for every alert | Widening an audience never holds anyone. But an alert to one person would read 600,000 entries, about 3 s, and store them all |
| **Layers of blocks, shared by an alert's versions** | Chosen |

A block has 256 people's values in one row: a bitmap, a length for each value, and the values end to end. A layer is some columns for some people.
An alert's row lists its layers, and the newest that has a person and a column decides. An edit or a correction copies that list and no values, and adds a layer for what it takes from today's roster.
The blocks are filled during the pass that already tried each recipient's text, 2,000 people a step, and are written in the commit that accepts the alert. So a scheduled alert needs no room on the disk when it starts.

## Decisions

| Question | Answer, and why |
| --- | --- |
| Who is in it? | The audience, and up to 5,000 others. On a small roster, someone who moves into a scheduled alert's group then has the value that she had. On a large one she is held |
| Someone whom an edit adds? | If nobody's details have changed since, today's value is the one that she had, so it is taken. That rests on a stamp in memory, so after a restart she is held. We did not infer it from the others' values being unchanged, since a newcomer can be added with the next vote's code |
| A newcomer's name and id? | From the roster. They belong to no list, and holding "Dear {{name}}" would only delay a warning |
| A renamed field? | The column gains the new name and keeps the old. So a field can now be renamed while an alert goes out |
| `take_new` from 0.7.0's scripts? | Still works, in the list's own commit. An alert takes a value only if it had the old one, which keeps a mended second ballot from the first with no notion of "the latest edition" |
| A list that lacks a scheduled alert's field? | For a merged field nothing is asked. For one that decides the audience, it asks only if a new column has a similar name, or most people's old values |
| Finished alerts of 0.7.0? | Those with copies become snapshots. The others get none, since the upgrade would otherwise store every merged alert ever sent. Their corrections ask |

**Wrong guesses.** A blank name in a snapshot first fell back on the roster, as a newcomer's does. A test then sent the old name after `take_new` had blanked it, because the text was made again before the list was applied. Only someone who is in no layer falls back now.
`take_new` first filled in a newcomer's value too, if only one unsent alert merged the field. A model that tried it on real phones mended vote 2's list before writing vote 2, and a newcomer got that code in vote 1. Only a release fills a gap now.

**What remains.** Removing a person reads every snapshot's list of layers. If anyone's details change while a large draft is being tried, the step that accepts it tries everyone again, as in 0.7.0.

## What it costs

These are three alternating runs of `benches/merged.sh` on 8b38ab0e and aa7a92f2, on 32 cores of an AMD EPYC. Three agents with 600,000 enrolled people ran side by side, each on four cores and with six relays of its own. The text has 280 random characters.
It measures the agent alone, and does not check what phones show. No notification was refused.

| Alert to 600,000 | Figure | 0.7.0 | With snapshots |
| --- | --- | --- | --- |
| Plain | All saved, s | 19.4, 19.4, 18.4 | 19.3, 18.4, 18.4 |
| | Peak memory, MiB | 207, 207, 209 | 207, 208, 206 |
| | Store, MiB | 367, 362, 369 | 372, 360, 361 |
| With a name of about 20 bytes merged | Handed in, s | 3.5, 3.7, 3.4 | 3.5, 3.6, 3.8 |
| | Longest wait of another request, ms | 254, 141, 173 | 263, 261, 350 |
| | All saved, s | 47.8, 48.8, 47.5 | 48.4, 49.8, 50.0 |
| | Peak memory, MiB | 214, 212, 213 | 228, 227, 229 |
| | Store, MiB | 361, 361, 361 | 386, 386, 386 |
| With an address merged, and then a new one imported for everyone | Saved and imported, s | 87, 101, 93 | 70, 67, 75 |
| | Longest wait of another request, ms | 230, 228, 278 | 379, 280, 337 |
| | Peak memory, MiB | 274, 272, 264 | 261, 262, 259 |
| | Store, MiB | 455, 455, 458 | 370, 370, 371 |

So a snapshot of 600,000 names costs about 2 s, 15 MiB of memory and 25 MiB of disk, since the store keeps every row twice. Another request can wait about 0.1 s longer. An import that changes everyone's value is a quarter faster, and the store is then 85 MiB smaller.

A first comparison allowed 130 s a run, which was a wrong guess: five of its six runs were stopped before they had printed anything.
