# A full outbox refused the correction of a saved alert

**Found by** a model testing the clients.

**How it showed.** "The water is NOT safe" got `outbox_full` behind a mailing.

**Cause.** Only the correction of an open alert was let past the bound.

**Fix.** That of an ended one is too, if it goes now and is for no more people.

**Cost.** Since it frees no room, the outbox may reach twice its bound.

**Test.** `a_full_outbox_takes_corrections_of_saved_alerts_up_to_twice_its_bound`.
