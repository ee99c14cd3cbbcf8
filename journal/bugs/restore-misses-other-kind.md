# Open: a restored agent leaves out a correction of another kind

**How it shows.** An alert is passed on after a backup, and the desk corrects it to a kind outside her rule. A restored agent reads the correction first, and leaves it out. Her members keep the earlier text.

**Why it is open.** The store does not know that the original went.

**Test.** `a_correction_of_another_kind_follows_an_alert_that_went_after_the_backup`, which is expected to fail.
