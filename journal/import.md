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
| People missing from the file | Named, and removed only on request | Removal erases the enrolment, and one filtered export would undo months of visits |
| Where to parse | In the agent, for all three ways in | Parsing in the browser or the command would be a second reader |
| Memory | One string and offsets; people built 4,000 at a time | A `Person` holds two B-trees, an estimated 1 KB each, or 600 MB for 600,000 |
| xlsx | At first calamine's cell reader; now [a stream of our own](import-workbooks.md) | Its ranges are dense, so two far-apart cells ask for a whole grid |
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

## Measured, with calamine

600,000 rows of six columns (CSV 66 MB, xlsx 25 MB), into the demo's agent. One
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

## Notes, errors and stray marks

Real exports showed what the generated variants had not: a section heading padded with commas became a person, `#REF!`
replaced a rent, and two quotation marks in any column but the name's swallowed the rows between them.

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| Is a row a note? | Compare its id with the others': digits, letters, spaces, `@`. Skip and name it when it is unlike them, and stop when it could be either | "One filled cell is a note" loses someone who has only an id, and misses `Last updated, by Maria`. A list of words works in one language. Always stopping makes her edit every sheet that has a footer |
| An error cell | It says nothing: the roster keeps its value, and the report names it | As a blank it erases a good value. As a bad row, one `#N/A` in a column of rents keeps a person from her alerts |
| Swallowed rows | Count the separators inside a cell of several lines, and look for an id on its next line. Never skippable | A strict parser accepts a pair of marks that happens to be well formed. Refusing all cells of several lines refuses addresses |
| A new tenant | A decision when the names share no word but titles and particles, for anyone with a phone **or an invitation**. An erased name counts | Edit distance calls `Ana Ruiz` and `Ana Ruiz-Okafor` far apart. Without the last rule, a vacant month between two tenants would hide the change |
| Ids in another form | Hash each new id without case, punctuation and leading zeros, and look up those who seem to be missing | The earlier check asked only about zeros, and only if one of the first 100 people had them. `B@` for `b@` would have undone an opt-out |
| No id heading | An export's own id, then the email address | Alone, this would add everyone twice to a roster made with `--id Nr`. So import stops when another column holds the roster's ids |

Seven hand-written cases of stray marks passed. A seeded test that drops two marks anywhere in a small list then failed at
seed 18, on a row wholly in quotes, which was skipped as a note; and at seed 1,610, where the swallowed rows were all
that there were, so no sound id was left to compare with. It passes 10,000 seeds now. Reading the rule again also found its false
alarm: a two-line remark with two commas, in a list of three columns.

Keeping the columns of the id, the name and the groups as merge fields too had a cost that was not foreseen: the agent's own
export then had two id columns and two of groups, and did not import. It is now known by its headings.

347 variants of six samples gave no wrong person, id or group. They did show that a `NaN` replaced a value, and that a
file with surnames alone shortened everyone's name.

## Whole or nothing

The preview counted people on the roster, and the agent counted removed ones too, so an import could pass and then stop half
written. Changes are now staged in the store and committed by one write. With real processes, an agent that was killed before the
commit had 0 of 300,000 people, and ones killed at 54,000 and 106,000 had all of them after a restart. With room for 10, a file of 15 failed its
preview and its import, and changed nothing.

## Known weak

- The workbook reader runs inside the agent. Its panics are contained, but a failed allocation is not.
- Each change of mapping in the console uploads and reads the file again.
- Where ids are words or hold spaces, a note that fills two cells can still become a person. The preview counts it as new.
- A text that begins like a formula (`=SUM(`) is taken for one even if its cell is typed as text, since that is also how a
  formula that was never calculated looks. It is named, and not imported.

## Our own export

An export went through the same guesses as any file, and a trial found four that it tripped: `Hearing` beside `HEARING`, an id
that read as a note, `=4B`, and a field called `Status`. Each guess is right for other programs' files, so mending them one by one
would never end.

| Option | Why not |
| --- | --- |
| Escape awkward cells, as with `'=4B` | The sheet then shows text that the roster does not hold |
| Leave a value alone when it tidies to the same as the cell | It works only on the roster that made the file, and not on a successor's empty one |
| A hidden sheet with the exact data | Her edits to the visible one would have to be merged with it |
| **Read a row exactly if its `Lantern status` is filled in** | |

Rows that she adds have no status, so they are still tidied and judged. A seeded test builds rosters from about 70 awkward pieces, and imports
each export into the same agent and into an empty one. It passed 400 seeds, after finding that the workbook reader dropped ids and headings that were
only spaces or invisible marks.

The export's memory was people times fields, since every row had a cell for every field. With 16,000 people who each had a field of
their own, it took 816 MiB and 3.1 s, and past Excel's 16,384 columns it failed. Rows are now sparse: 45 MiB and 0.35 s. The 250 commonest
fields get columns, because an import reads 256, and the rest share one column as JSON. A second sheet of id, field and value would read better,
but a CSV file saved from the workbook would lose it.

## Placeholders

Any digit under an opt-out heading counted as a date, so `0000-00-00` cut a member off. A placeholder is now a blank in every column.
Under an opt-out heading the rule is stricter, since a wrong yes costs an enrolment: the years from which programs count time are no dates, and a
stray number is a question. Elsewhere `1970-01-01` may be a birthday, and stays. `Null`, `None` and `NA` stay too, as a surname, an answer and a country.
