# A new group can be taken for one that a scheduled alert leaves out

**Closed in 0.6.0**, where [the organizer is asked](../renamings.md) and the guessing described here is gone.

**Found by** a model testing the clients. An alert was scheduled for everyone but `stewards`. One import emptied that group and had `--add-to "paid 2027"`. Everyone in the file was then left out: 5 recipients became 2. The status warned that `stewards` was gone.

A model testing the agent found a second form. One of three people moved from the left-out `away` to a new `annex`, which looks like the start of a renaming. An edit that adds `annex` does not reach her. One that [adds her by name](edit-lets-heirs-in.md) does.
Letting an added group overrule the inference too was not tried: she may add `owners` without knowing that they are the landlords. `a_new_group_that_an_edit_adds_*` is expected to fail.

**Cause.** A group is only a name that people have, so the agent [infers a renaming](renamed-exclusion.md) from the roster.

**Why it stays.** A list that renames `landlords` to `owners` and names more owners leaves the same roster, before and after. There the new owners must stay out, and here the others must get the alert. No rule that reads the roster is right for both.
We keep the error that shows nobody a text that was to be kept from her. That rules out only a better inference. A cure must get the answer from the organizer, by a question at the import or a command that renames a group, and neither has been built.

**Tried.** An heir must also consist mostly of the old group's people. That mended this bug's test, and sent the landlords' alert to 3 people in place of 1: both new owners got it.

**Test.** `a_new_group_for_everyone_is_not_taken_*` is expected to fail. `a_group_that_is_renamed_and_grows_is_left_out_whole` makes the same calls under other names, and wants the opposite.
