# An import's guess may only raise a question

Twice, rules were added to tell notes from people, and each moved the line between two wrong answers. Now a row is skipped unasked only if it is blank, a title,
one cell of text or the same headings again. `notes.rs` is gone. What is left of the statistics can only make a row doubtful, and she answers for all such rows at
once, from a list: skip them, or keep them. Columns work alike, with the role `undecided`.

`--keep-doubtful-rows` is new because, with only skipping, a false doubt would have kept a member out for good. Doubting every word among numbered ids was tried, and
asked about ordinary lists. Totals and numbered notes, which used to be skipped, now cost one answer.

Over 130 variants of a list, as people and spreadsheets save it, gave the same people or a refusal that names the cause. The tests of these fixes were written after them, and then seen to fail on the earlier importer.
