# A successor's edit made her agent forget that the old device sends the alert

**Found by** a model testing the clients.

**How it showed.** She kept a scheduled alert that was due before the takeover, and edited it before it was due. The old device sent the old text. Her correction was then refused because nobody had the alert, or marked the right text as corrected.

**Cause.** An edit starts a new row with a new id, which drops who may have the old one. It was refused only once the alert was waiting for her decision.

**Fix.** The refusal follows from the row itself: somebody may have it, and it is due no later than now or the takeover. That also covers an overdue alert after a plain restore, and the first seconds after a restart.

**Cost.** She cancels and corrects such an alert, in place of editing it.

**Test.** `a_successor_can_edit_only_what_the_old_device_will_not_send`, which failed before the fix.
