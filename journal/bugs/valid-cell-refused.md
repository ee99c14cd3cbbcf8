# A valid address was refused, and a refusal gave a false reason

**Found** by a model testing the fix for [dittos-in-three-columns](dittos-in-three-columns.md).

**How it showed.** The quoted address `⏎12 Elm Road,⏎Leeds,` was refused for a stray quotation mark. With `paid; thanks` in any top row, such a refusal became "choose the id column", for true ditto marks too.

**Cause.** The address was taken for rows that were cut short after a ditto mark. And a separator that met a fault ranked below any that split one row, so the file was read with the wrong one.

**Fix.** A short line that ends in a separator is no row that was cut short. A separator is scored by the rows up to its fault, so the fault is reported with its row.
Scoring without the check for ditto marks was set aside, since a mark that never closes would still have been hidden.

**Cost.** A file is still refused, with the row and the cause, if taking its marks for dittos gives two whole rows. Two cells of `, Elm Road,⏎Leeds` side by side under four headings do.

**Tests.** `an_address_that_lacks_its_first_part_is_no_ditto_mark` and `another_separator_in_a_cell_does_not_hide_the_row_of_a_stray_mark`.
