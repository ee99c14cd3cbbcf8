# A refusal in a list counted as consent

**Found** by models that tested the agent, and that read other programs' bug reports. Each of these was imported and invited with no question:

| The list had | Cause |
| --- | --- |
| `withdrawn 3 May 2026` under `Consent` | Any cell with a digit passed for an amount or a date |
| A note that ends "She wants to unsubscribe" | The note was cut to 100 bytes for the question, and then searched again |
| The tag `opted-out`, or `do_not_contact` | Refusals were looked for in fixed spellings |
| `no` under `Housing alerts opt-in`, or under `Notifications` | "Housing" overruled the rest of the heading, and the other was not known |
| `unsubscribed`, typed into Lantern's own export | An export's statuses were never read |
| The tag `unsubscribed`, with `--groups Block` | `Tags` then became a field, and that passed for her word that it says nothing about alerts |

**Fix.** `import/refusals.rs` is the one place that finds a refusal. It runs a text's letters together, and looks for a phrase at the start of each word. Cells, tags, names and headings all go through it, whole, and every refusal in a cell needs its own answer.
A figure is now a cell that is nothing but a number, an amount, a code or a date. A heading that speaks of messages or of opting in is never about something else.

An export is compared with the roster, and only what differs counts. Reading all its statuses would have been simpler, but it would opt out again someone whom the organizer has opted back in, and whose old status is still a field.
An export of people who are all unknown has nothing to be compared with. Asking about its refusals was tried, and broke the promise that a roster moves to another agent with no question. There only the column `opted out` counts.

`rows_that_are_added_to_an_export_are_read_like_any_others` now requires a question about the added row's blank status.

**Cost.** A few more lists raise a question, such as one with `No. 123` under `Subscriber number`. Importing an export looks each person up twice.

**Tests.** The last five in the console's `tests/import/statuses.rs`, and `an_export_opts_out_by_what_she_changed_in_it_and_by_nothing_else`.

**Bugs in the first fix,** which a model found by testing it. A phrase could end inside a word and cross a comma, so "North Block, Lister Road" asked about a blocklist. It must now be whole words of one clause. A row that was copied within an export also escaped the checks in a column that she had added.
