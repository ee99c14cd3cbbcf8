# Spreadsheet import

A misread list does its harm weeks later, when someone misses an eviction alert. So the rule is that a file
reads in one way or stops with the row and the value, and that nothing is written before all of it is read.

## Decisions

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| Encoding | One BOM-aware decode, UTF-8 unless she chooses | Falling back to windows-1252 never fails, so Arabic or Hebrew names would import as nonsense |
| What a second import does | Changes only the columns that it has | The agent's own `upsert` replaces a person whole. A list of stewards with only ids would have erased names, fields and groups |
| Groups on a second import | A groups column replaces; `--keep-groups` adds | Always adding leaves someone who moved in both buildings. The price: a group made by `--add-to` is lost at the next full import, which the console's preview warns of |
| Repeats that disagree | Stop | "Last wins" silently merges two people who were given one number |
| People missing from the file | Stay | Removal erases the enrolment, and one filtered export would undo months of visits |
| Where to parse | In the agent, for all three ways in | Parsing in the browser or the command would be a second reader |
| Memory | One string and offsets; people built 4,000 at a time | A `Person` holds two B-trees, an estimated 1 KB each, or 600 MB for 600,000 |
| xlsx | calamine's cell reader | Its ranges are dense, so two far-apart cells ask for a whole grid |
| Zip bombs | Stated sizes first, then unpack each part no further than it claims | Stated sizes alone can lie |

## What varied files found

A four-row list was saved again in 74 ways as CSV and 66 as xlsx. Separators, titles, byte-order marks,
blank rows and line endings passed at once. **The miss was groups**: `North`, `NORTH`, `north.`, full-width
letters and a decomposed accent each made a group of their own, so an alert to "north" would have skipped
people with no sign. All the care had gone into ids. Groups are now matched by a folded key, against the
roster's spellings first. Thinking about that kind turned up another: a group cell merged down several rows
applied only to the first. The variants that still differ do so rightly (an extra column, a note that a
totals row was skipped), and the rejected ones name their row or cause.

After the memory changes below, a five-row list in 59 and 48 such forms showed no misread.

30,000 seeds of the mutation test, three damaged files each, gave no panic.

## A panic in the parser

Release builds used `panic = "abort"`, so that a relay dies whole when one thread fails. One binary holds
every role, so a panic in calamine would also have switched the agent off, which relays can see. No file that
causes one is known, and the tests plant the panic. Builds now unwind, and a hook aborts on every panic
except one inside the workbook reader, which becomes "this file is damaged". A child process was set aside:
the table, up to 128 MiB, would need a format of its own to come back through a pipe. What unwinding costs in
speed was not measured.

## Measured

600,000 rows of six columns from `examples/long_list.rs` (CSV 66 MB, xlsx 25 MB), into the demo's agent. One
run each, in release builds on a busy 32-core EPYC. Each import took 6 to 18 CPU-seconds.

| The agent's peak memory, MiB | CSV, all new | The CSV again | Then the xlsx | xlsx, all new |
| --- | --- | --- | --- | --- |
| 0.1.0 | 349 | 420 | 472 | not run |
| [Pairs left in the store](agent-store.md#pairs-stay-in-the-store), and the file held once and dropped early | 233 | 254 | 354 | 288 |
| Also the list's ids in one string, instead of two allocations each | **176** | **225** | **354** | **289** |

A workbook still misses the aim of 256 MiB. Its 3,000,000 shared strings are each a `String` inside calamine, an estimated
170 MiB, and it has no way to hand over an index instead. These were weighed on paper:

| Option | Why not |
| --- | --- |
| Read the shared strings ourselves | A second parser for rich text, phonetic runs and escapes, where a slip is a silent misread |
| Compress the table while the workbook is open | About 50 MiB on this list and less on a real one, which still misses for a second import |
| Spool the table to disk | The roster would need sealing there too, for the same gain |

A 1 MB workbook that unpacks to 1 GB is refused in 0.3 s and 27 MiB. An unchanged list used to be compared twice, once to
rehearse and once to write, so the second pass is skipped when the first finds nothing.

## Known weak

- The xlsx parser runs inside the agent. Its panics are contained, but a stack overflow or a failed
  allocation is not. A child process would contain those too, and would give the memory back.
- Each change of mapping in the console uploads and reads the file again: 20 s for the xlsx above.
- Dropped zeros are noticed only if one of the roster's first 100 people has a padded id.
- A note under the list that fills the id cell and is padded with separators becomes a person. It shows as
  one more who has not enrolled.
