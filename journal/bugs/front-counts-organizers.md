# Relays see about how many organizers she follows (open)

**Found by** a model reading the threat model.

**How it showed.** A light reader makes one sharing for every two organizers, and shares afresh when she joins one.

**Cause.** Sharings follow her enrolments.

**Open.** Hiding the count takes padding, at 10 MB a day for each unused sharing. Hiding a join means waiting for the next renewal, up to 3.5 hours without her new alerts. Not attempted.

**Test.** `relays_cannot_tell_whether_she_follows_a_third_organizer`, an expected failure.
