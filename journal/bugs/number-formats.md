# N42: number formats gave minutes for the month, or lost the number or its sign

**Found by** a model testing imports.

**How it showed.** `10:05 01/02/2030` became `10:05 01/05/2030`, and £250 became £.

**Cause.** ssfmt 0.1.2 misparses such codes, and was trusted. Its tree has lost the pieces by then, so mending the tree would not do.

**Fix.** `workbook/code.rs` cuts the code up and chooses the section. ssfmt gives only a date's single parts and the layout of digits, which are checked. Anything unknown makes a bad row, not an unread cell, since that would keep last month's amount. It cost some 300 lines. The expected texts are from the standard and the report, and were not compared with a running spreadsheet.

**Test.** `numbers_are_read_as_their_format_shows_them`, `a_format_that_cannot_be_followed_makes_a_bad_row`.
