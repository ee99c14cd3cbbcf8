# After enrolling again, a correction said `[ORIGINAL MISSING]` beside its unmarked original

**Found** by a model testing the clients. It is in 0.4.0 too. It took a person with no name, or one whose name had been put right.

**Cause.** Two enrolments counted as one reader only if their alerts bore the same name.

**Fix.** A later enrolment that never had a thread's first alert now also takes that thread over from one that has ended. People who each have their own copy stay apart.

**Cost.** If that later enrolment is another person's, deleting her correction deletes the former one's original too.

**Not changed.** Two people of one name on one phone still count as one reader, so a correction for one marks both copies. The phone has nothing else to tell them from one person who enrolled twice.

**Test.** `whatever_her_name_a_correction_finds_an_ended_enrolments_original_unless_she_has_her_own`.

**Still open, with no test.** If one of two namesakes enrols again, `have_same_reader` joins her new enrolment to the other's live one.
