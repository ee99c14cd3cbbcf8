# A copy took a third of a slow relay's uplink

**Found by** a model testing the core.

**How it showed.** Copying old pages from a relay whose uplink is slower than the federation's usual one took 32% of it, and not 4%.

**Cause.** `speed`, in the replica's `shelf.rs`, went by the federation's `uplink_mbit`.

**Fix.** It goes by the entry of the peer that sends, also one that has been replaced. The limit on the copier's own link had the same fault. At the light pace several peers send at once, and the slowest sets the speed, so [slow ones are asked last](one-slow-uplink-slows-every-copy.md).

**Cost.** A copy from a slow peer takes longer in proportion. A speed that is given only by `--uplink-mbit` is still unknown to the copier.

**Test.** `a_copy_takes_a_small_part_of_an_uplink_that_is_slower_than_the_usual`.
