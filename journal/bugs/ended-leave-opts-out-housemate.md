# A leave by an ended enrolment opts out a housemate

**Found by** a model testing [the fix for leaving as one person](leave-for-one-person-leaves-nothing.md), of which it is a regression.

**How it showed.** A housemate had wrongly answered that he is her. She moved to her own phone, and left by her ended enrolment on the shared one. He was opted out.

**Cause.** If the entry that she names is not in use, `ended_with` takes the live enrolments of the same person's other entries.

**Open.** No fix has been tried. Leaving those alone would do, if she is told that they remain.

**Test.** `it_stays_too_if_the_one_that_she_names_has_ended` is expected to fail.
