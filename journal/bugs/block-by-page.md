# N104 in part, and two new ones: a block hid the wrong alerts

**Found by** a model testing the clients, and one testing the phone.

**How it showed.** After a repair, a phone that had once unblocked its organizer showed nothing new. Blocking and unblocking lost alerts that were `WAITING`, and brought back those sent while the phone was off.

**Cause.** An unblocking stored the cursor, and hid every page before it.

**Fix.** A block is a stretch of the federation's time, against which a page's certified time is held. It ends 10 s before the time that the phone is sure of, or at the last page read if that is later.

**Cost.** After a restart with no run, the phone is sure of no later time than its last page, so the alerts of the block come back. Blocks that 0.4.0 had lifted are forgotten.

**Test.** `a_block_hides_what_was_saved_while_it_lasted_whenever_that_is_read`, and `after_a_repair_a_phone_on_the_void_branch_…`, which now blocks and unblocks first.

**Since 0.8.0** [a block has no dates](../blocks-and-households.md), so this fix and its tests are gone.
