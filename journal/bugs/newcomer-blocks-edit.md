# A newcomer blocked every edit of a kept ballot

**Found by** a model testing [editions](../kept-values.md#editions).

**How it showed.** Once a newcomer of a kept list had enrolled, the ballot could be neither edited nor corrected.

**Cause.** Its edition has no value for her, and a draft is refused if anyone lacks a value.

**Fix.** If she is in the earlier version's audience, the new version is accepted and holds her text too. One that adds her is still refused.

**Cost.** An edit or correction with editions looks its original's audience up for each slice of merges.

**Test.** `a_held_newcomer_stops_no_edit_or_correction_and_stays_held`.
