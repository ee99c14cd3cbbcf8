# Two people of one name on one phone counted as one reader

**Found** by a model reading the phone's inbox. A correction for one marked both copies, and deleting it deleted both.

**Cause.** Equal names were enough to join two enrolments, for the sake of a member who enrols again.

**Fix.** It takes two of three signs: the names are equal, the earlier enrolment has ended, and the later never had the thread's first alert.

**Cost.** None. Namesakes still count as one where two signs hold, since the phone is told no id for a person.

**Test.** `a_correction_for_one_of_two_people_of_one_name_leaves_the_others_copy_alone`.
