# `fed status` listed live relays as missing

**Found by** a model that stopped three relays of eight.

**Cause.** A replica was missing unless it was current, and none is current in a shard that has no majority. So the list named all six, and the margin was -4 where one relay's return would have been enough.

**Fix.** In such a shard, a replica that answers, is heard by others, can vote and has the newest pages is not missing.

**Test.** `replicas_that_only_wait_for_a_majority_are_not_missing`.
