# Eight ways to the next ballot's code, despite "keep"

**Found by** a model testing [kept values](../kept-values.md). In each, a vote is scheduled, and the next vote's codes are imported with `--keep-values`.

| Who got the next code | Cause |
| --- | --- |
| Someone whom that list moves into the group, or whom an edit names | Only the audience before the change was held against it |
| Someone who had no code, at once or when her second code was mended | A blank was filled in by any list, and then by any `take_new` |
| Everyone, after an edit spelt `{{ballot}}` as `{{Ballot}}`, at once or after a third list | Copies went by spelling |
| Someone who is new in that list: `newcomer-gets-next-value` | She has no number while the list is vetted, so nothing was kept for her |
| Everyone, in a correction: `correction-takes-next-value` | Copies went by the alert's number |

**What failed.** Three were mended one by one, and a model testing those fixes found three more.

**Fix.** A series keeps [an edition](../kept-values.md#editions) of the whole field. A `take_new` list that was given up also used to fill a kept blank; now the blank stands until the roster has the new value.

**Cost.** `keep` writes a row for everyone whose value changes, even for an alert to one person. A newcomer's text is held, with a warning, until she is given a value for it.
Adding someone with a value for a kept field is a question while the alert is scheduled.

**Tests** are in the agent's `merged.rs` and `merged/editions.rs`.
