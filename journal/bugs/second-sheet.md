# N53: one of two sheets was taken without a word

**Found by** a model testing imports.

**How it showed.** Only those who had moved out were imported.

**Cause.** The better heading for ids won.

**Fix.** Any second sheet that has a table is a question, with headings or without. A sheet of totals now costs an answer too.

**Test.** `a_second_sheet_of_people_is_a_question`.
