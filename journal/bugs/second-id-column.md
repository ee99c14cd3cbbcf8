# A sheet's own `ID` beside `Member no` was taken for the roster's ids

**Found** by a model testing the import's fixes, before they were released.

**How it showed.** A form's row `1,1041,yes` added a person "1", and member 1041 got an alert after opting out. A ledger that was numbered by row gave one member another's arrears.

**Cause.** The heading of the roster's ids outranked every other, although forms and ledgers number their rows under `ID` too.

**Fix.** In a new list every plain heading for ids is a candidate, and two candidates are a question, as in 0.4.0.

**Test.** `a_list_with_two_plain_columns_of_ids_is_a_question`, which failed before the fix.
