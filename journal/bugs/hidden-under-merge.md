# N43: text that a merge hides was read

**Found by** a model testing imports.

**How it showed.** Bo got South's alert from a cell that showed North.

**Cause.** Only a merge's first cell was noted.

**Fix.** Covered cells are passed over. A sheet with any merge is now read twice, not only one with a tall merge.

**Test.** `what_a_merge_hides_is_not_read_and_a_text_has_its_format`.
