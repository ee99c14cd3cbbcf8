# Those who had the wrong text were corrected last

**Found by** a model testing the console's Send page.

**How it showed.** An alert to 3,000 was corrected part way. Sent said "Corrected by" while none of its readers had the correction.

**Cause.** In each channel the largest part went first, and that was those who had nothing. `corrected_by` counted a correction that was saved for anyone.

**Fix.** Parts that name an earlier version go first. `corrected_by` needs someone for whom both are saved.

**Cost.** Those who have nothing wait for those who have the wrong text.

**Tests.** `a_correction_goes_first_to_those_who_have_the_wrong_text`, `an_alert_is_not_corrected_by_what_none_of_its_readers_has`.
