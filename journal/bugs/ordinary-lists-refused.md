# Ordinary lists were refused, or asked needless questions

**Found** by a model testing the fixes for N41 to N48, before they were released. Release 0.4.0 read them all.

| What showed | Cause | Now |
| --- | --- | --- |
| `Flat 2,Bo Li,First,Email` was a second row of headings | Any two cells that read as headings | Her id or name must be no person's, too |
| `Unsubsidized` and `No contact yet` were bad rows | Stems matched within words, and `--field` did not help | Whole words, and `--field` lets in any status |
| `Jan ter Horst`, or anyone below a blank row, might be a note | Blank cells and a gap counted by themselves | They count only against an id or a name unlike the others' |
| A comma after every row; titles of two cells; an address of two lines | Each looked like a shifted row, a person or a stray quotation mark | They are read. A single row with a last comma is still a question |
| `20300301`, `2030-03`, `3pm`, `AEST` under an opt-out heading | Not among the forms of dates | They are dates |
| Questions about `Photo consent`, or about who she is when her `Language` changes | Guesses from a heading's stem, and from any word | Headings that plainly mean something else are left alone |
| The Edit form refused a surname for someone who had none | A part had to be in the name already | It joins the name |

**Still questions, by design.** A number beside words and nothing else, below the table (`1,Rent is per month`, `10,Friends of the library`), is skipped on no guess.
Nor is a column of an export from 0.4.0 that disagrees with the export's own `groups` or `name`: it may be stale, or her edit. The message names `--skip`.

**Tests.** `tests/import/ordinary.rs`, `details_that_are_not_her_name_change_unasked` and `a_part_that_she_lacked_joins_her_name`, written with the fixes from the tester's failing files.
Cases that the first fixes had taken out of four older tests are back.
