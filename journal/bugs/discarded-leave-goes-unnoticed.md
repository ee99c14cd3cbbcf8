# Open: nobody is told of a leave that every relay discards

**Found by** a model that read the journal and the code of release 0.8.0.

**How it shows.** A member leaves, and each relay that says it took her code throws it away, at the first post and at all three repeats. Her phone says that the code is posted. She stays on the roster, although her phone shows no more alerts.

**Cause.** A phone counts a relay's answer as a copy, and its keys for that organizer are gone, so it hears no confirmation.

**Untried cure.** Keep a key that can recognize only the agent's notice of the leave, and ask her to carry the code if none comes. The schedule of posts must not depend on that notice, or relays could learn whom she left.

**Test.** `she_is_told_of_a_leave_that_never_arrives`, which is expected to fail.
