# "You have left" after she had joined again

**Found by** a model testing the app.

**How it showed.** Her organizer's card said both "enrolled" and "You have left", with a leave code.

**Cause.** Leave codes were listed for ever.

**Fix.** Each leave code records its enrolment, and the status drops it once that person is enrolled again. The first fix went by organizer, so if two had left and one was back, both codes still showed.

**Tests.** `she_is_not_said_to_have_left_once_she_is_enrolled_again` and `of_two_who_left_only_the_one_who_is_back_is_no_longer_said_to_have_left`.
