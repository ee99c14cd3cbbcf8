# Real long codes in a workbook were refused, even with an apostrophe

**Found** by a model that tested [the check for cut codes](cut-code-among-whole.md). One of 30 real codes ended in four zeros, and typing `'` before it, as the manual says, did not help.

**Cause.** Excel keeps that apostrophe in the cell's style, which the import did not read.

**Fix.** In an xlsx file such a cell counts as guarded. A cell that is merely formatted as text does not, since a code that was cut elsewhere can be pasted into one.

**Test.** `a_long_code_that_was_typed_after_an_apostrophe_is_whole`.
