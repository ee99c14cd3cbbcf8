# N41: a row with an unquoted comma was imported out of line

**Found by** a model testing imports.

**How it showed.** "You owe 1 and your hearing is on 250.00."

**Cause.** Only extra cells that were not blank counted.

**Fix.** Any other width is a doubtful row, and values past the last heading are a question, which catches the same row once a spreadsheet has saved it again. Files that leave out blank cells now need `--keep-doubtful-rows`.

**Test.** `a_row_of_another_width_is_a_question`.
