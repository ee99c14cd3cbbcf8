# "You have left" after she had joined again

**Found by** a model testing the app.

**How it showed.** Her organizer's card said both "enrolled" and "You have left", with a leave code.

**Cause.** Leave codes were listed for ever.

**Fix.** The status drops an organizer's leave codes once everyone who left her has been enrolled again.

**Cost.** If two people left and one is back, both codes still show.

**Tests.** `she_is_not_said_to_have_left_once_she_is_enrolled_again`.
