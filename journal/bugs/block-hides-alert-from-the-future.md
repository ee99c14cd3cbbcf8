# A block hid an earlier alert that false clocks had dated ahead

**Found by** a model testing [going back](../going-back.md). It was a regression: such pages used to be void, and their alerts sent again.

**Cause.** A block covers a stretch of time, and the page's false time fell in it.

**Fix.** An alert that is dated after the present is judged by how far the phone had read before the jump. Once that time has passed, the newest page bounds it: each page since took at least one gap.
That bound is too late if the shard stood still in between, so a block that she began during that stop can still hide the alert.

**Test.** `a_block_hides_an_alert_that_false_clocks_dated_ahead_only_if_it_began_first`.
