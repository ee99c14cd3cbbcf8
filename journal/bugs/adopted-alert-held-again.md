# An alert that the owner had freed was held again

**Found by** a model testing recent fixes.

**How it showed.** The owner edited a removed login's alert, which freed it. A present login then edited it, and it did not go.

**Cause.** The alert stayed in the list of removed logins' alerts, and was free only while the owner was its last writer.

**Fix.** The owner's edit takes it out of the list, in the same transaction.

**Cost.** One more row is written by such an edit.

**Test.** `an_alert_that_the_owner_has_edited_stays_free_when_a_colleague_edits_it`.
