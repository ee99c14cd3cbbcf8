# A column that she chose as a field opted a member out

**Found** by a model using 0.6.0 as an organizer would.

**How it showed.** "Opted out" under `Rent strike status` cut off a phone, even with `--field`.

**Cause.** Every field whose heading ended in "status" was read for opt-outs, whoever had made it a field.

**Fix.** Only a bare `Status` or a subscription's status opts out, and only while its role is a guess. A word of leaving under any other status is a question about the column. A column that she chose as a field opts nobody out. One that she chose for opt-outs may have other words too, such as "Pledged".

**Cost.** A list with opt-outs under `Member status` needs `--opt-out` once.

**Tests.** `the_status_of_something_else_opts_out_only_if_she_says_so` and `a_column_that_she_chose_as_a_field_opts_nobody_out`. `a_heading_that_comes_twice_is_a_question_and_keeps_its_sense` required the bug, and now checks both choices.
