# After a restore, the console could not correct an alert for an audience of its own

**Found by** a model testing the clients, by reading.

**How it showed.** An edit that changed the audience came too late, and so became a correction. The agent answered 409 and said to send the correction without a key. The console always adds one.

**Cause.** [The fix for repeated corrections](old-correction-again.md) took every key for one that the restore might have forgotten.

**Fix.** A draft can say `new_key`, and the console does so on the try for which it makes the key. Dropping the key would have let a lost answer send the correction twice.
A later try may be from before the restore, so the console asks whether it is still the last word.

**Cost.** One more press if a first try of such a correction was lost or refused.

**Tests.** `a_correction_with_a_new_key_goes_once_to_its_own_audience_after_a_restore`, and the console's `restored.test.js`.
