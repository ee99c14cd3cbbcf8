# A block across a reboot goes by a clock that was changed

**Found by** a model, while it designed [when a block begins](../when-a-block-begins.md).

**How it shows.** She blocks while offline, in a boot whose clock is slow by less than her time offline. After a reboot the clock is right. The block begins early by that much, and hides alerts from before it.

**Why the phone cannot tell.** Blocking at 10:00 by a right clock, and at 10:15 by one that is 15 minutes slow, store the same bytes if each boot is as old. Pages are the same too. An alert from 10:05 must be hidden in one history and shown in the other.
Doubting every reboot picks the other error, and far more often: in the app each opening is one, and `a_phone_that_is_behind_skips_just_what_was_sent_during_the_block` forbids it.

**Attempt.** [One patch](../../experiments/phone-rules/README.md) failed.

**Fix.** [A block is now a switch with no dates](../blocks-and-households.md), and what is read during it is kept apart.

**Test.** `what_is_read_during_a_block_is_kept_apart_whatever_the_clocks_say`.
