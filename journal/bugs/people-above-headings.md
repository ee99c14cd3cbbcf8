# N44: everyone above a later row of headings was dropped

**Found by** a model testing imports.

**How it showed.** Three people vanished with "skipped: 0".

**Cause.** The fullest row was taken for the headings, and rows above it were never read.

**Fix.** The first is taken, and a row above it that may be a person is a bad row.

**Test.** `nobody_above_a_row_of_headings_is_dropped`.
