# An empty column of groups became a field unasked

**Found** by a model testing the import's fixes, before they were released.

**How it showed.** Asked about `Block`, she answered `--groups Block`. `Group`, which was empty that month, became a field, and stayed one when the list had groups in it.

**Cause.** Empty columns were passed over before the question about those that lose their role by such an answer. The choice is remembered, so it matters even for an empty one.

**Fix.** That question comes first, for names too. It costs one answer.

**Test.** `a_column_that_is_empty_this_month_is_asked_about_too`.
