# Anyone's join ended her block

**Found by** a model testing the app.

**How it showed.** Ana blocked an organizer, Ben joined her on the same phone, and Ana's alerts came again without a word.

**Cause.** Blocks were stored for each enrolment, but only ever changed for all at once.

**Fix.** A join lifts only the block of the person who joins, and the app says so beforehand. A phone can now have one person who blocks and one who does not, so the status gives `blocked` for each enrolment, and each can block and unblock for herself.

**Cost.** An organizer's standing is `blocked` only while everyone on the phone has blocked her.

**Tests.** `her_block_outlasts_his_join_and_ends_with_her_own` and `household.test.js`. `joining_waits_for_acceptance_…` had required the bug, and now has the same person join.
