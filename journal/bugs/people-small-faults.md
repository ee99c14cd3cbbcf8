# Small faults in People and imports

**Found** once each, by models testing 0.6.0. Their reports were one line each, so the cases below are reconstructions.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Cancelling Edit lost the rows of "Show more" | Closing a dialog read the first 50 again | It reads as many as were shown, up to 10,000 | `list.test.js` |
| Large text broke tabs in mid-word | The tabs could not wrap, and words could | The other way round | `list.test.js` |
| After "Someone new", a conflict said "Now as theirs" of a blank box | A newcomer takes none of a colleague's changes, and the table assumed that she did | The table shows what the form has | `list.test.js` |
| `--leave Nrth` said "Updated" | The name was never looked up | A group that nobody is in is refused | `leaving_a_group_that_does_not_exist_is_refused` |
| Imports stopped at Airtable's "checked", and at rows of unticked boxes | Neither was known | The first is a yes, and the second is skipped | `checkboxes_are_read_and_their_unused_rows_are_nobody` |
| "Cut off the first phone" did nothing if that phone had left | There was no phone to cut off, and the page did not say so | It says so, and what to do instead | `joined.test.js` |
