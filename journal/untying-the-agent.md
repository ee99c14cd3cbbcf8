# Untying the agent

Nobody could change one part of the agent without reading most of it. `impl Worker` spanned 27 files, and each of them could reach every fact. The store knew the roster's types, the roster knew the outbox's, and migrations used today's.
The aim was no circle of more than three files, a thin worker and less code, with no change of behaviour or of stored formats.

## How circles are counted

`testbed/circles.py` says that a file leans on another if it names an item that the other defines. It follows re-exports to the defining file, and leaves out tests.
One type's methods can be spread over many files that never name each other, so `--methods` also counts `self.name()`. It reads text and not types, so it misses a method that is called on any other value.

An earlier count had found circles of 14 and 11 files. With re-exports followed they were one circle of 86, because the error type, which every file uses, named the roster's questions.

## The steps

Lines are those of product code, with comments and without tests. A line that moved to another file counts as removed and added.

| After | Circles by names | With methods | Files with `impl Worker` | Removed | Added | Lines |
| --- | --- | --- | --- | --- | --- | --- |
| The start | 86, 7, 5 | 95, 31, and 2 of two | 27 | | | 30,675 |
| 1. The store, the roster and the outbox | 7, 5, 3, 2 | 25, 6, 3, and 7 of two | 27 | 1,814 | 1,923 | 30,784 |
| 2. The worker | 3, 2 | 3, and 7 of two | 3 | 4,648 | 4,942 | 31,078 |
| 3. What was said many times | 3, 2 | 3, and 7 of two | 3 | 1,793 | 1,255 | 30,540 |

1. The store comes in layers: tables, access, mending, rows, lineage, and last opening, which alone knows of migrations. The questions that an error can ask are plain data beside it. The rules for names lean on nothing. What the roster did to alerts is now done by the outbox, which reads the roster.
2. The worker's facts went to their owners. The books hold what is known, the dispatch what is being sent, and seven duties have a type for what they remember. The worker is about 490 lines.
3. A kind of row takes one line, the migrations share their frozen headings, and there is one way to renew an alert and one check of a draft's room.

**The wrong guess was that a better structure would be shorter by itself.** The first two steps added 403 lines, most of them imports and signatures, since a function must now say what it takes. The third removed 538, of which 223 came from nothing more than an alias for `Result`. So the agent is 135 lines shorter, which is to say the same size.

## How a duty reaches the facts

Only the last of these was built.

| Option | For | Against |
| --- | --- | --- |
| One `Core` type under the worker | The fewest changed lines | It is the old worker under a new name |
| A view for each duty, which borrows the fields that it needs | It says exactly what a duty touches | A struct and a constructor for each duty, and more wherever one duty calls another |
| Two parameters, the books and the dispatch | A signature says whether a job can change what is sent, and whether it can write | A duty that takes the books can reach all of them |

## What is still tied

- The circle of three is one migration, which regroups the rosters of 0.5.
- Migrations have frozen copies of every stored type, but use today's rules for folding a name, and today's decoder of directories. The archives of old releases are what would catch a change to those.
- The store's list of tables names the roster's and the outbox's, since their numbers must not clash.
- The methods of the store, the roster and the dispatch each span several files, in layers.

## Speed

`cargo bench -p lantern-agent --bench surge -- LANTERN --light --alone` imports 600,000 people, and sends one text to them all through six real relays.
Development builds from before and after ran alternately, on four cores of a busy machine, with the agent on two. No difference shows through the noise.

| Seconds, in three runs | Before | After |
| --- | --- | --- |
| The import | 20.2, 26.0, 27.9 | 26.7, 25.5, 25.6 |
| Until the alert is accepted | 0.45, 0.47, 0.50 | 0.43, 0.48, 0.50 |
| Until all are saved | 33.1, 31.3, 33.3 | 32.6, 40.3, 30.2 |
| The agent's processor time for that | 36.6, 34.3, 37.1 | 35.1, 38.3, 33.6 |
