# A leave by an ended enrolment opts out a housemate

**Found by** a model testing [the fix for leaving as one person](leave-for-one-person-leaves-nothing.md), of which it is a regression.

**How it showed.** A housemate had wrongly answered that he is her. She moved to her own phone, and left by her ended enrolment on the shared one. He was opted out.

**Cause.** If the entry that she named was not in use, the leave took the live enrolments of the same person's other entries.

**Fix.** A leave ends the enrolments of one entry of the roster, whatever she has said about others. The command names those that stay, and the app lists them.

**Cost.** Someone who really has two entries leaves twice, or leaves the organizer as a whole.

**Test.** `it_stays_too_if_the_one_that_she_names_has_ended`.
