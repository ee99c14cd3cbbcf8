# A correction for others took a scheduled alert from someone between phones

**Found by** a model testing the commands.

**How it showed.** An alert was scheduled for Ana and Ben, whose phone was then cut off. A correction for Ana alone was accepted, and replaced it. Ben's new phone was enrolled in time, and got nothing.

**Cause.** A correction must be for all who are still due the alert, and only enrolled people counted.

**Fix.** For a scheduled version, everyone counts who has not opted out. The same rule says which other versions a correction stops.

**What that broke.** Its tester found that a correction for all recipients no longer stopped a scheduled one for their group, if anyone in it had no phone. Whoever enrolled then got only the outdated text. For such a correction only enrolled people count, as before, unless they were named.

**Tests.** `a_correction_for_others_takes_no_scheduled_alert_from_someone_between_phones`, `a_correction_for_all_recipients_stops_a_scheduled_one_although_someone_has_no_phone`.
