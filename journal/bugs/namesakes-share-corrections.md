# Two people of one name on one phone counted as one reader

**Closed in release 0.6.0,** with all that this file calls open, by [ids and serials](../person-ids.md).

**Found** by a model reading the phone's inbox. A correction for one marked both copies, and deleting it deleted both.

**Cause.** Equal names were enough to join two enrolments, for the sake of a member who enrols again.

**Fix.** It takes two of three signs: the names are equal, the earlier enrolment has ended, and the later never had the thread's first alert.

**Cost.** None. Namesakes still count as one where two signs hold, since the phone is told no id for a person.

**Test.** `a_correction_for_one_of_two_people_of_one_name_leaves_the_others_copy_alone`.

## When one of them enrols again

**Found** by a model testing that fix. Her new enrolment had the other's name and lacked the first alert, which made two signs. The other's correction also had two for her ended enrolment.

**Fix.** Two signs count only if no third enrolment fits better. A copy under an ended enrolment of her name outweighs one with fewer signs. An ended enrolment is not taken for the past of one that
goes on and has its own copy, if a later one has that name.

**Tests.** `two_people_of_one_name_stay_apart_when_either_enrols_again`, and `a_thread_runs_through_three_enrolments_of_which_the_second_had_no_name` against going too far.

**Still open** for enrolments without a [token](enrolments-joined-by-name.md) (`namesakes-both-enrol-again`). If both enrol again, or the phone has yet to hear that her old enrolment has ended, the two old copies show the same signs, and her correction marks both.
No rule on the phone can do better: the two ways to pair old and new enrolments leave it the same state. Marking neither would let her own outdated copy pass for right.
A cure needs the notice to name the enrolment that it replaces. `two_people_of_one_name_stay_apart_when_both_enrol_again` is expected to fail.

A model testing the fix found a third form: the one enrolled first moves to another phone, and a correction for the second marks both copies. The phone then holds an ended enrolment and a later one of that name,
each with a copy, as it does for one person who enrolled twice and got the alert both times. Keeping them apart would leave that person's outdated copy unmarked, which is worse, so no change was tried.
`two_people_of_one_name_stay_apart_when_the_first_moves_to_another_phone` is expected to fail.
