# An answer that named one date opted out everyone with a date

**Found by** a model that tested the command-line clients.

**How it showed.** `lantern org import --opt-out-if 'Paid until=2024-01-01'` also opted out someone who had paid until 2030. The answer was remembered for later imports.

**Cause.** The import asks about all of a column's dates at once, as "a date". It read her answer by the same rule, so any date that she typed stood for all of them. Likewise `paid 3 May 2024` stood for `paid` with any date, and `1970-01-01` for every blank.

**Fix.** An answer that has a date in it is refused, for `--send-if` too. The message gives the value that stands for all of them.

**Cost.** A script that gave such an answer must be changed. One that 0.8.0 has remembered cannot be told from `a date`.

**Test.** `an_answer_that_names_one_date_opts_out_nobody_with_another`.
