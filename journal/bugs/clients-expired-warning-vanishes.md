# Cancelling one expired alert hid that another had expired

**Found by** a model testing the clients.

**How it showed.** Two alerts expired unsent. She cancelled the later, and the warning ended.

**Cause.** Only the last expiry is noted, and a cancel erased the note.

**Fix.** A cancel leaves it, since the alert did expire unsent.

**Cost.** Cancelling no longer ends the warning before its day is over.

**Test.** `cancelling_one_expired_alert_does_not_end_the_warning_about_another`.
