# Open: a version with the id of one that she deleted is dropped

This is what is left of [same-id-twice](same-id-twice.md). It takes two stores that change one alert, the same tag by a chance of 1 in 65,536, and a member who deletes the first version before the second comes.

The phone tells two versions from one repeated by their words, and keeps nothing of a deleted alert's. Two fixes were weighed on paper, and neither was built.

- Keeping a hash of the words would let whoever takes the phone confirm a guess at a deleted text, such as the date in a form letter.
- Going by the revision alone would bring back a deleted alert whenever a keyed correction is handed in again after a restore, which is far likelier.

A longer tag would close it, and needs a new record format.

**Test.** `a_later_version_with_the_id_of_a_deleted_one_is_shown`, which is expected to fail.
