# New: on a shared phone, someone who was never accepted got no warning

**Found by** a model testing the clients.

**How it showed.** `run --once` said only "Up to date.", and `status` exited 0.

**Cause.** One enrolment that held was enough for the organizer.

**Fix.** The organizer counts as waiting while the latest reply does. Every enrolment that waits, or that ended without another for the same person, is warned of.

**Cost.** An earlier reply that waits is warned of but leaves the exit code at 0, since it may be the same person's first try.

**Test.** `a_second_person_who_was_never_accepted_makes_a_shared_phone_unhealthy`, and `a_shared_phone_warns_of_the_person_who_was_never_accepted` (regressions).
