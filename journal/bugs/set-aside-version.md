# N95: an organizer who held a version that was set aside could never send

**Found by** a model testing the operator's tools.

**How it showed.** `org join` refused the true folder as a different version 2, and no command mended that.

**Cause.** An agent's versions were only ever added.

**Fix.** `org join` takes a longer rival, which the true history is once the change has been made again. It does not if one of her versions changed a key, since the old key can sign a rival to that. `fed fetch` says to hand the folder out again.

**Cost.** None. Her status still does not name the cause, and a phone takes no rival, since any invitation could bring one.

**Test.** `an_organizer_who_was_given_a_version_that_is_set_aside_takes_the_true_folder`.
