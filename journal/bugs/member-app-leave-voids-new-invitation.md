# Leaving a dead enrolment voided her new invitation

**Found by** a model testing the app.

**How it showed.** She was cut off and invited again. She pressed Leave on the old enrolment and then joined. The app said "Sent" for ever, and the organizer saw no reply.

**Cause.** A leave code opted her out, which erased her open slip.

**Fix.** A leave still opts her out, and the slip stays. The same phone's answer is her own word again, so it opts her back in. Another phone's waits as the question `after_leaving`. The app now says what to do if a reply stays unconfirmed.

**Rejected.** Ignoring a leave while a slip is open would lose a true opt-out. An answer to a withdrawn slip still reaches nobody, since the agent has no key with which to tell that phone.

**Cost.** Someone who has left can be listed as invited until her slip is withdrawn.

**Tests.** `she_can_leave_and_then_join_with_the_slip_that_she_holds_once_the_organizer_agrees`. [A later fix](earlier-reply-undoes-leave.md) made her own phone's answer wait too.
