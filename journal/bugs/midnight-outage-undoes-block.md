# After an outage over midnight, a blocked alert is shown

**Found by** the model that wrote [the rule for blocks](../when-a-block-begins.md), as that rule's cost.

**How it shows.** Her shard makes no page from 23:48 to 00:18 UTC. She blocks at 00:03, and her phone is off until after the outage. An alert that is saved at 00:18 is shown. An hour earlier, the same block holds.

**Cause.** Relays whose clocks were ahead cannot go back over midnight, so they wait for their false time. To a phone that was away, that looks like an outage. It allows that the alert was saved at 23:48 under a false date, and shows what it doubts. The rule lists the other doubts, which all take a wrong clock.

**Why it stays.** Trusting the date loses a wanted alert in the other case, which `a_block_that_begins_while_the_shard_waits_for_a_false_time_hides_no_earlier_alert` forbids. Pages would have to show which it was. That has not been tried.

**Attempt.** [One patch](../../experiments/phone-rules/README.md) failed.

**Fix.** [A block is now a switch with no dates](../blocks-and-households.md), and what is read during it is kept apart.

**Test.** `what_is_read_during_a_block_is_kept_apart_whatever_the_clocks_say`.
