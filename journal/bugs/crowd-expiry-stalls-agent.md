# A long queue's expiry held up urgent alerts

**Found by** a model testing a crowd.

**How it showed.** A million letters had one expiry. When it came, the agent answered nothing for over ten seconds.

**Cause.** Alerts were ended in slices, but all were first taken from the sender in one step.

**Fix.** That is done in slices too.

**Cost.** A letter of such a mailing may still go in the seconds before its slice comes. Phones show it as expired.

**Test.** `a_mailing_that_expires_is_taken_from_the_sender_a_slice_at_a_time`.
