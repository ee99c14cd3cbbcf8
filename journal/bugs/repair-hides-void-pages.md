# Open: a repair of lost disks does not say that it made pages void (partly fixed)

**Found** by a model that tested the administrator's tools. A restore forgot a member whose phone was off. Most of the shard's disks were then lost, with the page that held the restore's mark, and the shard was repaired. His phone said that it was current and enrolled, and he never got another alert.

**Cause.** There were two. An agent sent its alerts and notices again after a repair, but not its mark. And a repair counts as making pages void only if some relay can still show one of them, although lost disks, or relays that are left out with `--without`, may have held more.

**Fix.** An agent that was ever restored now marks that again after any repair or loss. It costs one column in each channel. The test is `a_restore_is_marked_again_after_a_repair`.

**What is left.** Phones are not told that such a repair made pages void, so they do not ask to be confirmed. One whose notice of removal was over a week old, and in a lost page, goes on saying that it is enrolled. `--without` also prints that no page becomes void.
The untried cure is to count such a repair as voiding. Relays and `fed publish` refuse a stale repair only if it voids nothing, so that guard must change with it.

**Test.** `phones_learn_that_a_repair_of_lost_disks_made_pages_void`, which is expected to fail.
