# A column that was skipped in one list was skipped in another

**Found** by a model testing the [second fix](roles-cross-lists.md) for N22, before it was released.

**How it showed.** The main list has a heading that changes each month. After a side sheet with `--skip Name`, the next tenant took over a phone unasked. With `--skip Tags` groups stopped changing, and with a skipped column of opt-outs someone who opted out got the alert. A remembered `--opt-out Left` made `Left,Right` of another list opt people out.

**Cause.** A new list borrowed her last choice for each heading, with exceptions. That had now bred bugs twice.

**Fix.** Nothing is borrowed. Her choices hold for a file with the same headings. Any other file asks about each heading that it would read otherwise than she chose in any list. Looking only at her latest choice was rejected: `--field Quiet` in a side sheet would then hide the main list's opt-outs. The oldest list no longer makes room if only it holds a choice. A status that she chose as a field now stays one in that list.

**Cost.** A list whose headings change needs its options each time, and so does one whose heading had another role in a side sheet. The row of roles lost a flag, within a store format that no release has written. The tester's earlier script for remembered groups now meets two questions, and passes in a copy that answers them.

**Tests.** The first three in `processes/console/other_lists.rs`, and the seeded `after_any_lists_an_import_asks_or_gives_everyone_her_own`.
