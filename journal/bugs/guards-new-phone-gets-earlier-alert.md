# After a crash, a new phone got an alert that was saved for the old one

**Found by** a model testing the guards.

**How it showed.** An alert was listed as saved, its reader enrolled a new phone, and the agent was killed. The new phone showed the alert.

**Cause.** Progress is written about once a second, and an enrolment at once.

**Fix.** Progress is written before any edit that gives someone a phone.

**Cost.** One more sync for such an edit while alerts are going.

**Tests.** `a_new_phone_gets_nothing_that_was_saved_before_it_even_after_a_crash`.
