# Stray quotation marks swallowed rows

**Found** by two models testing the import's fixes.

**How it showed.** Two stray marks joined rows, and `--remove-missing` removed people who were in the file. It took a file typed with ", ", one such row in a file without spaces, or ditto marks. Only the last is in 0.4.0.

**Cause.** A cell of several lines was taken for an address if a space followed each of its commas. With ditto marks the cell begins with a line break or a separator, which the check missed or had trimmed away.

**Fix.** We first kept the exemption for addresses in files with no other spaces. But `"has key⏎2, Bo Li, door 32"` and `"Flat 2⏎14, High St, London"` have one form, so it is gone. The reader looks for ditto marks before it trims. At first it looked only for a line break, and the next tester lost rows to marks in other columns.

**Cost.** An address whose second line has just a row's cells is refused, as in 0.4.0, and the message says to save the list as xlsx or ods. A test that had such an address now expects that.

**Tests.** `a_stray_quotation_mark_swallows_no_row_of_a_file_with_spaces`, `a_cell_that_may_be_an_address_or_a_swallowed_row_stops_the_import`, `ditto_marks_swallow_no_row`.
