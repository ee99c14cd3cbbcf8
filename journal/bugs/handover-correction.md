# After a handover, a correction was refused because nobody got the alert

**Found by** a model testing the clients.

**How it showed.** The successor cancelled her copy of a scheduled alert, the old device sent it, and she could not correct it.

**Cause.** A restored alert whose time was still to come counted as unsent.

**Fix.** Until the directory lists this device, every scheduled alert may have been sent by the old one. When it does, those that are still to come are cleared.

**Cost.** A correction of one that was cancelled, and was due before the handover, goes to all whom it was for.

**Test.** `a_new_device_corrects_what_the_old_one_*` in `worker/tests/corrections.rs`.
