# A scheduled alert lost its merged field, and reached nobody

**Found by** a model testing the agent.

**How it showed.** A list with `Unit` in the place of `Flat` was taken with no question. The alert with `{{Flat}}` was held until it expired.

**Cause.** The watch and the warning each had their own list of what an alert names, and neither had merge fields.

**Fix.** `Stored::needs` is the one list. Taking the value away is a question, which she answers with a renaming, `keep` or `take_new`. `left` does not answer it, since scripts give that for everything. If a recipient has no value all the same, `missing` and the status say so beforehand.

**Cost.** A scheduled alert's merged fields are indexed in memory for that warning.

**Tests.** `a_scheduled_alert_follows_its_merged_fields_new_name_and_still_keeps_what_it_kept`, `a_scheduled_alert_warns_of_a_recipient_who_has_no_value_and_goes_once_she_has`; `merged.test.js`.
