# A store is used only if it proves itself whole

## The problem

Rows were sealed one by one and kept twice. A seal shows that a row was once true, and not that it still is. So a write that both copies lost went unnoticed, and a cancelled alert was sent
(`write-lost-twice`). Where the copies differed, a start kept the first and a rebuild the second. A rebuild copied one table, and lost a row whose number was damaged there (`misplaced-row-in-a-rebuild`).

## What was built

Each commit writes a *tally*, a sealed row with the commit's number and a sum for each table and for the index. A row's term is 64 bits of HMAC-SHA256 over its place and its seal's tag and nonce.
The sums are sealed too, so nobody can search for old rows that add up. A table is used only if some choice of rows matches the newest tally: the first copy, the second, or their union with either on top.
If none does, every row that opens is kept and the agent waits for a review. A rebuild decides nothing any more: it copies what it can reach of both tables into a sound file, which then faces the same proof.

## Where the prediction was wrong

The plan was one sum of all rows, and to use the newest copy that matches its own sum.

| Plan | What was wrong | Instead |
| --- | --- | --- |
| One sum, checked on opening | The proxy must be proved before any link starts. Reading every alert first would show the outbox's length in when links start | A sum for each table, checked at its first use |
| The newest copy that matches its own sum | If the newer copy is damaged and the older is whole, that takes an old state for true | Only the newest tally counts |
| Whole copies | A flipped bit in each copy, in different rows, would need a review, where 0.5.0 lost nothing | The unions. Only a sum accepts one, so it is no guess |
| A check at the start is enough | An agent runs for months, and a page that is read again may be stale in both copies | Terms stay in memory, and each read is checked. That also spares a write from reading the row that it replaces |
| The counter is in the tally | Both copies can lose a commit with its tally | The header has the number too, times an odd constant, so that no flipped bit gives a nearby one. The witness catches a whole old file |
| A hash of the whole row | One person's ruined row would stop everyone's alerts until a review | The term covers the seal, and the seal covers the rest |

A store from 0.5.0 has no sum, so the step to format 12 compares its copies once, before any row is rewritten. The first sum vouches for nothing that they disagreed on. It cannot show a write that both had already lost.

## No witness, no trust

A new store names its witness when it is made. One that names none is from before 0.5.0, and nothing tells its first upgrade from an old copy on another computer (`early-copy-elsewhere`). Both now need a review, and so does a store
whose witness has gone. The price is one review after such an upgrade, and one at each start for a machine that does not keep `XDG_STATE_HOME`.

## What it costs

Real processes, built with the dev profile, on a machine that was compiling other things. Each imported 600,000 people from a CSV file and was restarted. Old and new ran alternately, three times each.

| | Before | After |
| --- | --- | --- |
| Import | 25.0, 26.1, 24.0 s | 30.7, 38.6, 29.1 s |
| Its CPU time | 24.1, 24.8, 22.5 s | 28.5, 28.3, 27.1 s |
| Its peak memory | 150 to 159 MB | 173 to 177 MB |
| Start, until the first answer | 3.3, 3.3, 3.6 s | 4.1, 4.3, 4.3 s |
| Memory then | 75 to 78 MB | 92 MB |
| The file | 109 MB | 109 MB |

That is about 7 µs for each person imported, and 26 bytes for each row held. It was not profiled, and a release build was not measured. A commit has no more syncs than before.

## What the damage tests found

`any_harm_to_pages_*` zeroes, swaps, flips and puts back pages of a store with a seeded history, and compares it with a model. With `LANTERN_HARMS=200`:

| Harms | Whole | Review | Did not open |
| --- | --- | --- | --- |
| 1 | 268 | 0 | 0 |
| 2 | 249 | 19 | 0 |
| 6 | 101 | 161 | 2 |

None was wrong without saying so. `whichever_pages_are_stale_*` does the same to a whole agent: 90 of 200 were whole, and 110 were reviewed and then sent and backed up again.

One wrong guess: that a table which passes SQLite's integrity check can be read. The check skips the end of a long row, so a rebuild of a file that was cut short failed until it read every row too.

## The index

At first the index of alerts' ids was searched in the file, and checked only at a start or a backup. That was not harmless. When both copies lost a write under a running agent, a retry with the same key was accepted as a new alert,
and the outbox never drained. A cancel would not have found its alert either. A sum cannot vouch for one absent entry without reading them all, so the index is now held in memory: 24 bytes for each id, and the tree's slack. The next start still asks for a review.
