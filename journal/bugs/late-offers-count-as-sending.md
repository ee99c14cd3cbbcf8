# Open: an organizer whose offers are all late counts as up

**Found** by a model that tested the administrator's tools. Her proxy delayed all that she sent by 4 s. Her own status said that nothing goes out, and `fed status` called her up.

**Cause.** A relay notes every offer as it arrives, before the round has judged it.

**The untried cure** is to judge by whether recent pages have her columns.

**Test.** `an_organizer_whose_offers_are_all_late_does_not_count_as_up`, which is expected to fail.
