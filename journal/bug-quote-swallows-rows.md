# A stray quotation mark swallowed rows of a file with spaces

**Found** by a model testing the import's fixes, before they were released.

**How it showed.** In a CSV file typed with ", ", two stray marks joined three rows, and `--remove-missing` removed two people who were in the file.

**Cause.** A cell of several lines was taken for an address if a space followed each of its commas, on the belief that none follows a separator.

**Fix.** The reader notes which rows have a space after a separator, and the exemption holds only if none has. It never holds for three lines or more that have just the cells of as many rows.

**Cost.** Such a file with a well-quoted address that looks like rows is refused, as in 0.4.0.

**Test.** `a_stray_quotation_mark_swallows_no_row_of_a_file_with_spaces`.
