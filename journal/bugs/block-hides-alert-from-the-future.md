# A block hid an earlier alert that false clocks had dated ahead

**Found by** a model testing [going back](../going-back.md). It was a regression: such pages used to be void, and their alerts sent again.

**Cause.** A block covers a stretch of time, and the page's false time fell in it.

**Fix.** The first fix judged the alert by how far the phone had read, and [lost another](old-block-judges-future-alert.md). It also missed a block that began while the shard stood still and waited for its false time. Both now follow [the rule for blocks](../when-a-block-begins.md).

**Tests.** `a_block_hides_an_alert_that_false_clocks_dated_ahead_only_if_it_began_first` and `a_block_that_begins_while_the_shard_waits_for_a_false_time_hides_no_earlier_alert`.

**Since 0.8.0** [a block has no dates](../blocks-and-households.md), so this fix and its tests are gone.
