# An alert with a false date is judged by her word from when the phone went off

**Found by** a model testing [the fix for blocks and false dates](block-hides-alert-from-the-future.md), of which it is a regression.

**How it showed.** She lifted a block while the phone was off. An alert was then saved under clocks that were ahead, and the phone skipped it. With block and unblock swapped, it showed a blocked alert.

**Cause.** It was judged by how far the phone had read when the first such page came. A backlog comes newest first, so that is when it went off.

**Fix.** That guess is gone. By [the rule for blocks](../when-a-block-begins.md), the alert waits for the pages around it, and is skipped only if a block covers all the time between them.

**Test.** `a_block_that_she_lifted_while_off_hides_no_later_alert_with_a_false_date`.

**Since 0.8.0** [a block has no dates](../blocks-and-households.md), so this fix and its tests are gone.
