# N104, the rest: deleted alerts came back after a month of `WAITING`

**Found by** a model testing the phone.

**How it showed.** The whole read announced them as new.

**Cause.** Deleted ids were forgotten by how far light reads had got, though earlier pages waited to be read again.

**Fix.** None is forgotten while pages wait. The whole read takes the time up to which the phone is complete back with the cursor, so it is not "current" meanwhile either.

**Cost.** None.

**Test.** `a_deleted_alert_stays_deleted_while_its_page_waits_to_be_read_again`.
