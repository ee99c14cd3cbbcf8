# A blank under Subscribed, among "x" or "yes", counted as consent

**Found by** a model testing [the fix for "checked"](unticked-subscribed-is-sent-to.md).

**How it showed.** The import asked nothing, and those people went on getting alerts. Among "checked", a row with nothing but its id was opted out with no question.

**Cause.** Only two words made a column one of boxes. The question also passed over rows of one cell, which the import then read.

**Fix.** A blank or a placeholder is a question in any column of opt-ins that has a yes and no other way to say no. It opts out only once she has chosen the column, and an error such as `#N/A` never does. Beside a "no", a blank still changes nothing.

**Cost.** Such a list asks at every import unless it has "checked" or "ticked", since a remembered choice may be of a file with no blanks.

**Tests.** `a_blank_under_subscribed_is_a_question_where_nothing_else_says_no`, `a_choice_for_a_list_with_no_blanks_opts_out_no_blank_in_the_next`.

Since 0.8.0 a blank is [a status like any other](../import-rules.md): it is asked about once, beside a "no" too. The first test is now `a_blank_among_statuses_or_under_subscribed_is_a_question`.
