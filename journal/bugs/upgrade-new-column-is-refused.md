# A list with any new column was refused while an alert was scheduled

**Found by** a model running 0.6.0's scripts against release 0.7.0.

**How it showed.** An alert for the first floor was scheduled. A list of telephone numbers got 409, even with `--left`, and asked whether Floor had been renamed to Phone.

**Cause.** Any new column counted as a possible new name for any field that the list lacked. For the same reason, two renamed columns were both offered the first new name.

**Fix.** A new column counts only if its name contains the field's or is contained in it, or if it gives most people the value that they have. `left` answers the question too. A field that is only merged is never asked about, since the alert has [a snapshot](../merged-snapshots.md).
A column that is renamed to an unlike name while most of its values change is not noticed, as in 0.6.0.

**Tests.** `a_list_that_lacks_a_scheduled_alerts_field_is_asked_about_only_if_a_new_column_is_like_it` and `two_renamed_columns_are_each_offered_their_own_new_name`.
