# A test of replays by hand saved 0 of 300 (the test was wrong)

**Found** twice, by runs of the tests on a machine with a load of about 300.

**Cause.** `parts_that_are_started_by_hand_merge_into_the_usual_result` gave its parts 4 s to enrol 1,000 members, and then 8 s to play. Both organizers' parts logged that their set-up ran 6 s past the start, which left 2 s.

**Fix.** The start is 30 s ahead. The 8 s and the assertions are as they were, and the test has no faults.
