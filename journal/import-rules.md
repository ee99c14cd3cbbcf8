# An import follows a few rules, and asks

**The problem.** Each release added guesses about rows and statuses, and the next file caught each out. In 0.7.0 a caretaker and an applicant became members, and `blocklisted` counted as consent. Rows were judged by some forty conditions and six lists of words. Both kinds of guess failed open: whatever no list named was a member, and had consented.

[The rules](../docs/import.md) now fail towards a question. A list of words still says what is certain, but a word that is missing from it costs one answer.

## Rows

| Option | Result |
| --- | --- |
| Add "applicants" and "caretaker" to the lists | The next file has other words. Not built |
| Ask about every block below a gap, and about ids of another form | Chosen. A list in sections costs one answer for all its blocks |
| Spare a block whose ids continue the series | An applicant is often given the next number. Not built |
| Remember her answer by the block's heading | Next month's block may have other people. Not built. People who are on the roster are spared the question, unless a note stands over them |
| Let `--skip-bad-rows` answer for every block | A script that passed it for a total would silently lose the second section of members. It answers only for rows that are unlike the members |

The form of an id took three refinements, each for a clean list that would otherwise ask: `12A` among numbers, `A-101` beside `B-7`, and random ids, which begin with a letter or a digit by chance.
The form alone would also have let in `999,Fire Brigade` directly below plain numbers, which 0.7.0 caught. So one rule about blank cells stays.

A beginning such as `M-` first counted only if three quarters of the ids had it, so three `APP-` rows under two members passed. Now that of the first two ids counts too. To ask about every second beginning would trouble each list of flats in blocks `A-` and `B-`, so one of the same length spares the list. Blocks `Elm-` and `Birch-` cost one answer.

**What it costs.** Where the ids are names, `Revised,3 January` directly below a list of two columns is a person. With a gap, a colon or the word "Total" it is a question, and so it is among ids in small letters.

## Statuses

0.7.0 asked about a column, and then trusted every value in it. Now she is asked about a value, so a new one next month is a new question. Columns that only may be about alerts, such as `SMS status`, use the same question, with no value certain to opt out.

**Those whom 0.7.0 let through** keep their place at the upgrade. The store cannot ask, and to opt out everyone whose `Status` is `Lapsed` or `Paid` would end enrolments on a guess. Nothing is remembered as answered, so her next import asks about each such value, even if the file has not changed.

`Baja` is the usual Spanish word for leaving, and also the ground floor and a low priority. As a refusal everywhere it would have troubled clean lists, so the heading decides how much of a clause it must be.

## Opt-outs in skipped rows

`--skip-bad-rows` lost the opt-out in a row with no id, and said so only in the list of skipped rows.

| Option | Result |
| --- | --- |
| Opt out whoever has the row's name | It would silence a namesake. Not built |
| Ask only if someone has the row's name or address | A bad row may have neither, or have them misspelt. Not built |
| Stop until the row is corrected or named | Chosen. A list with many such rows is quicker to correct than to answer |

## Opt-outs under a new id

A newcomer with the name, address or phone number of someone who opted out is a question. Opting her out unasked would silence a namesake. To spare long lists, someone whose own row is still in the file is compared only if her id is an address.

## Rounded numbers

`4.47701E+11` stops the import, in any column. It was first treated as `#N/A` is, so that she kept her value. That was wrong: if the file held the next vote's codes, the last vote's would be sent. A second save turns it into `447701000000`, which only the roster's own value can expose. So a value that is her old one with zeros for its last digits, or without its leading zeros, changes nothing either.

Excel keeps 15 digits of a longer code, and writes zeros for the rest. One in ten real codes of 16 digits looks the same, so no cell can be judged alone. Its column can: if no code there has any other digit after the fifteenth, and there are at least two such zeros, all count as rounded. By arithmetic, a list of just two random codes of 16 digits is stopped once in a hundred, and one of three once in a thousand.

## Unseen files

Twenty-two files were written by a model in the shapes of mailing services' exports and of sheets kept by hand. The first rules misread these kinds, which are fixed:

| File | What went wrong | Rule since |
| --- | --- | --- |
| `state` with `active` and `complained`; `Situación` with `Alta` and `Baja` | Only headings made a column one of statuses | So does a value that is certain to let alerts through |
| `Applicants,not yet members`, a heading in the name column, or a ruled line | It was a question, but once it was skipped the rows below became members | It is a gap, unless she keeps it as a person |
| `4.47701E11` | Only `E+` counted as rounded | So does an `E` after a decimal point |

A second model then tried its own files, and found more: a refusal among tags, yes and no under `OK to text`, a heading straight under the column headings, and an opted-out name that came back without its accents or in another order. Each is now a question.

A column is still a plain field if neither its heading nor any of its values is known, as in a language other than English or Spanish.

Three lists in 200 variants gave no wrong person. A blank row amid the members is now a question, as intended.

## Time

`benches/import.py list-csv` imports 600,000 rows into an empty roster. Development builds from before and after ran alternately on two cores of a busy machine.

| | Seconds | Peak memory, MiB |
| --- | --- | --- |
| Before | 40.6, 36.5, 36.0 | 222 to 223 |
| After | 37.0, 36.9, 30.5 | 231 to 232 |

## Size

The aim was to delete more than was added, and it was missed. `gaps.rs`, `sections.rs`, `consent.rs` and the guesses in `rows.rs` and `layout.rs` are gone. But questions that can each be answered and remembered, in three interfaces, take more lines than the guesses did, and so do the new checks for opt-outs and rounded numbers. The checks on who someone is (`likeness.rs`, `id_column.rs`) and on stray quotation marks stay, since they only raise questions.

## Still open

- [A cut code is imported if chance could have given its zeros](bugs/cut-code-among-whole.md).
- [Applicants whose ids are like another block's become members](bugs/applicants-like-a-block.md).
- [Someone who opted out and was removed is recognized only by her exact name](bugs/removed-leaver-returns.md).
