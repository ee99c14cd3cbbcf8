# "Yes" at the question sent nothing

**Found by** a model using the commands as an organizer.

**How it showed.** `org send` to 100 people took "yes" and "Y", and not "Yes".

**Cause.** It had a list of three spellings.

**Fix.** It ignores case, as the other questions do.

**Cost.** None.

**Tests.** `yes_in_any_case_sends_the_alert`.
