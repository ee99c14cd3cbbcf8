# A crash between the two copies, on a full disk, left an erased text in `mirror.db`

**Found** by a model testing the phone, with a store of 0.4.0 and a kill in `delete`.

**Cause.** Saving writes in place when there is no room for a journal. Mending the copy that a crash left behind did not.

**Fix.** Both go through one function. It costs nothing.

**Test.** `an_erasure_that_a_crash_cut_short_is_finished_on_a_full_disk`.
