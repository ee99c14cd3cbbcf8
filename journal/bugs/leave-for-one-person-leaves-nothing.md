# Leaving by a replaced enrolment left nothing

**Found by** a model testing the clients.

**How it showed.** `leave --enrolment 2` said "You have left", but her enrolment 3 went on.

**Cause.** It ended only the enrolment named, whose code the organizer no longer knew.

**Fix.** It ends all that person's enrolments. Her other entry of the roster [stays](ended-leave-opts-out-housemate.md): erased keys cannot be brought back, and her answer that both are hers may be wrong.

**Test.** `any_of_her_enrolments_leaves_for_her_and_nobody_else`, and the next in `simulation/leaving.rs`.
