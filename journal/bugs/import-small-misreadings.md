# Five small faults of importing and printing

**Found** by a model testing the import's fixes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `No contact please`, `Unsubs`, `UnsubFlag`, `Paid subscriber opt out` and a "no" under `SMS consent` beside a number were read as willing | To spare `Unsubsidized`, only whole forms counted. One amount, or the word "paid", excused a whole column | Any stem of leaving is a question, in a status or a heading, less a few listed words. Amounts excuse only numbers | `what_may_be_an_opt_out_is_a_question` |
| With a comma after every row, `2,Li, Bo,` was read shifted | Rows of one width were trusted | Not a row that has a space after a separator, unless the headings have too | `a_separator_after_every_row_hides_no_shift` |
| `12,Paid Up,,` below a gap was a person | Words of prose counted only in small letters | In any case, below a gap. `13,Vacant Flats,,` still cannot be told from a name | `a_total_in_capitals_below_a_gap_is_a_question` |
| Making `Middle` part of the name in `Last name,First name,Middle` gave "Ray Bob J" | The console sent the file's order | The report gives the order of joining, and the new part goes before the last | `importing.test.js` |
| "Not printed" withdrew nothing if one of the batch had answered | One stale version refuses the whole request | The others are then withdrawn one by one, and she is told who was not | `importing.test.js` |

**Cost.** A status such as `Withdrawn` needs `--field` once for each list.
