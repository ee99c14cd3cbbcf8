# Erasing an alert that had no snapshot let a correction take today's values

An alert from 0.7.0 with no snapshot was corrected for one person with today's values, and then erased. A wider correction took today's values for everyone without asking.

**Cause.** Only the original's own text said that the field had been merged with no record. Without it, the first correction's layer seemed to be the whole history, and nobody's details had changed since that was taken.

**Fix.** Erasing such an alert gives each other version's snapshot a layer that has the field's name and no people. Later versions take it over like any layer, and ask or hold as if the original were there. No stored format changes.
Writing that layer when a correction is accepted would have missed the corrections that 0.7.0 made.

**Test.** `erasing_an_alert_that_has_no_snapshot_gives_its_corrections_none_of_todays_codes`.
