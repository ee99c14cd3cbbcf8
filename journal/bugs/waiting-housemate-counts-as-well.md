# A housemate's enrolment hid one that waited

**Found by** a model testing the clients.

**How it showed.** Ben's code never reached the organizer. Once Cy was enrolled on the same phone, `member status` exited with 0.

**Cause.** Only the phone's newest enrolment counted as waiting.

**Fix.** Each person's newest counts.

**Test.** `an_enrolment_that_waits_counts_until_the_same_person_has_a_later_one`.
