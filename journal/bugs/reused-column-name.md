# A correction mixed up two columns after one took the other's name

An alert merges `{{This}}` and `{{Next}}`, and finishes. The organizer renames This to Last, and then Next to This. A correction with the same two fields gave each person her own old This value in both places. Nobody got another's value.

**Cause.** A draft's `{{Next}}` is reworded to `{{This}}`, and a snapshot's column answers to every name that it has had, its first name before any other.

**Fixed for unsent alerts.** Their texts are reworded with each renaming, so their columns now forget a former name that another column has taken.

**Why not for finished ones.** Their stored texts keep the old names, and a repair fills those from the same snapshot. Forgetting the name would give a repair the wrong column.

**Fix for those.** A draft is refused with 409 if a field could stand for two columns, until she says to take today's values. The first column's new name, `{{Last}}`, still has its confirmed values.
Only the layers that decide someone's value count, so once she has taken today's values the next correction does not ask again.

Counting the snapshot's columns alone would miss an alert that merged only `{{This}}`: it has one column, but a correction's `{{Next}}` is reworded to that name. So a reworded field also stands for today's column.

**Test.** `a_correction_asks_about_a_name_that_two_columns_have_had`.
