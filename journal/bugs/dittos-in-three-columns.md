# Ditto marks in three columns lost a row

**Found** by a model testing the import's fixes, before they were released.

**How it showed.** Two rows with `"` under `Street`, `Town` and `Zip` were read as one person, with no question. The same check refused a valid address of several lines that began with a comma.

**Cause.** It wanted a whole row's separators in one cell. Three marks part them among three cells, and an address with enough commas has them in one.

**Fix.** The reader works out how wide each line would be if the marks were plain text, and stops if two would be rows and the first is no wider.
Only adding up the commas of the whole row was set aside, since it refuses more addresses.

That left 46 of 19,683 placings among cells such as `"Li, Bo"` losing a row, 26 of them with no question: the mark that opens that cell closed the ditto's, and its comma was counted.
In one row, `2,","Li, Bo"` was split inside the quoted cell, which only a name or an id gave away. No program writes text after a closing mark, so a cell that begins like a ditto's must now stand whole between its marks in the file.

**Cost.** A cell that begins with a separator or a line break is still refused if both readings give whole rows, as `1,Ana,",⏎Elm Road, Leeds, N1",x` does under four headings. It needs xlsx or ods.

**Tests.** `two_rows_with_ditto_marks_in_any_columns_are_never_one` tries all 3,072 placings in five columns, and `an_address_that_lacks_its_first_part_is_no_ditto_mark` the addresses. Both failed before.
`nor_are_they_beside_cells_that_have_a_comma` and `a_ditto_mark_takes_no_part_of_the_next_cell` have the quoted cells.
`ditto_marks_in_three_columns_stop_the_import` runs the real programs.
