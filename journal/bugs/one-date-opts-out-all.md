# Open: an answer that names one date opts out everyone with a date

**Found by** a model that tested the command-line clients.

**How it shows.** `lantern org import --opt-out-if 'Paid until=2024-01-01'` also opts out someone who has paid until 2030. The answer is remembered for later imports.

**Cause.** The import asks about all of a column's dates at once, as "a date". It reads her answer by the same rule, so any date that she types stands for all of them.

**Untried cure.** Refuse an answer that names a date, and tell her to write `a date` if she means them all.

**Test.** `an_answer_that_names_one_date_opts_out_nobody_with_another`, which is expected to fail.
