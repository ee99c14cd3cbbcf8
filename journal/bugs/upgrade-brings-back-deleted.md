# An upgrade brought back a deleted alert

**Found by** a model testing an earlier fix. No release had it.

**How it showed.** One person under two entries had deleted an alert under 0.6.0. It came again as new.

**Cause.** That release dropped her second copy without a trace, and the upgrade reads the day again.

**Fix.** In pages that it had read, a deletion covers the same person's other copies.

**Cost.** None.

**Test.** `reading_again_after_an_upgrade_brings_back_no_copy_of_what_she_had_deleted`.
