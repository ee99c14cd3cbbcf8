# Erasing a version changed whether the next was passed on

**Found** by a model that tested desks. A desk erased its marked "Shelter at the school", and its next correction went unmarked, so followers' members kept the wrong text. A follower who erased her copy could then mark her own correction of it, and send it a second hop.

**Cause.** Both rules read the versions' rows, and what stays of an erased version did not say whose words it had.

**Fix.** Erasing now keeps two bits for the series: whether a follower may hold a marked version, and whether one was a desk's. They go with its last version. Versions that 0.8.0 erased left neither.

**Test.** `erasing_a_version_changes_nothing_about_the_next_ones_mark`.
