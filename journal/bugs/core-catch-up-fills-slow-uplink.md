# A copy takes a third of a slow relay's uplink (open)

**Found by** a model testing the core.

**How it shows.** Copying old pages from a relay whose uplink is slower than the federation's usual one can take a third of it, and not 4%.

**Cause.** `speed`, in the replica's `shelf.rs`, goes by the federation's `uplink_mbit`, and not by the entry of the peer that sends.

**Not attempted.** There was no time for a fix.

**Test.** `a_copy_takes_a_small_part_of_an_uplink_that_is_slower_than_the_usual` is expected to fail. It measures 32%.
