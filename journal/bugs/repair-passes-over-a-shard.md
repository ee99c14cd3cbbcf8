# A repair without a dead relay left one of its shards stopped

**Found by** a test on real processes that failed once, and was at first taken to be wrong. A model that read the change to the test saw that an administrator could do the same.

**How it showed.** One of two relays died. `lantern fed repair --without 1`, run as soon as the status advised it, said "Signed" and repaired one shard of two.

**Cause.** A replica goes on saying that it is current for a few seconds after it has lost its majority. The repair took such a shard for a working one.

**Fix.** With `--without`, the repair signs nothing while a shard that needs a relay which is gone has yet to stop. It names that shard. To repair a shard that has not stopped would be unsafe, since its log may still grow.

**Cost.** An administrator who is that quick must run the command again.

**Tests.** `a_repair_without_a_dead_relay_passes_over_no_shard_that_has_yet_to_miss_it`. `one_of_two_is_replaced_alive_and_the_other_dead` repairs at the first advice again.
