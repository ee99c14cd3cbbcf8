# Deleting her alert erased her housemate's

**Found by** a model testing the app, and by one that used the commands (`user-delete-erases-housemates-text`).

**How it showed.** A merged alert gave two people on one phone their own hearing dates. One deleted his, and hers went too.

**Cause.** The inbox kept entries by organizer, enrolment and id, but `delete` took only the id.

**Fix.** An `EntryId` has the enrolment too. The app always gives it, and on a shared phone `inbox` prints it as `ID-N`. A bare id must name exactly one entry.

**Cost.** A script that deletes by a bare id which two entries have is now refused, and told the full ids.

**Tests.** `deleting_takes_one_persons_entry_and_a_bare_id_that_two_have_is_refused`; `the_id_that_the_inbox_prints_deletes_only_that_persons_text`, on real processes; `household.test.js`.
