# Open: a correction that expires before it is passed on leaves the earlier text

**How it shows.** The follower's agent reads a desk's correction only after it has expired. Her members keep the text that the desk withdrew.

**Why it is open.** Nothing that has expired is passed on. Her list says what became of it.

**Test.** `an_alert_does_not_stand_once_the_desk_has_corrected_it_briefly`, which is expected to fail.
