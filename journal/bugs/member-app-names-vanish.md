# Once he had left, his alerts read as hers

**Found by** a model testing the app.

**How it showed.** Ben left the organizer, and his alerts lost the line "For: Ben". Housemates with different organizers never had one.

**Cause.** `shared` counted the enrolments that the phone still had with that one organizer.

**Fix.** It now goes by all that the phone has ever had: another entry of the same roster, or another name with another organizer.

**Cost.** One person whose organizers spell her name differently sees it on each alert.

**Tests.** `his_alert_is_still_marked_as_his_once_he_has_left`, `alerts_are_marked_if_another_organizer_has_another_name_on_the_phone` and `household.test.js`.
