# Unticking "I will carry my codes" did not post her leave

**Found by** a model testing the app.

**Cause.** Only waiting replies were put in the postbag.

**Fix.** So is each leave code that the app still shows her.

**Test.** `a_leave_that_she_was_to_carry_is_posted_once_she_no_longer_will`.
