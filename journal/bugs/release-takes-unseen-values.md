# A release sent values that she had not been shown

The console showed a held person's value on the roster and asked. If a colleague imported the next vote's codes meanwhile, "Yes" sent the new code.
A release also filled in values for newcomers who had not enrolled, and whom `held` therefore did not list. And `held` showed only the first value that each person lacked.

**Fix.** An alert has a `release_plan`, which is a hash of who is held and of the stamp that changes with anyone's details. A release that confirms it is for just those people, and is refused if it differs. No release without ids touches someone who has not enrolled, and `held` shows each missing value.

A hash of the values themselves would refuse less often. It was not built, because listing an alert would then read every held person's entry. So a change to someone else's details, or a restart, also makes her look again.

**Tests.** `a_release_is_refused_once_what_she_was_shown_has_changed` and the two after it, and the console's "a newcomer is held until she is released".
