# A new group can be taken for one that a scheduled alert leaves out (open)

**Found by** a model testing the clients. An alert was scheduled for everyone but `stewards`. One import emptied that group and had `--add-to "paid 2027"`. Everyone in the file was then left out: 5 recipients became 2. The status warned that `stewards` was gone.

**Cause.** A group is only a name that people have, so the agent [infers a renaming](bug-renamed-exclusion.md) from the roster.

**Why it stays.** A list that renames `landlords` to `owners` and names more owners leaves the same roster, before and after. There the new owners must stay out, and here the others must get the alert. No rule that reads the roster is right for both.
We keep the error that shows nobody a text that was to be kept from her. A cure needs groups with an identity and a command that renames one.

**Test.** `a_new_group_for_everyone_is_not_taken_*` is expected to fail.
