# New: a phone that was away while its shard moved kept asking the old replica

**Found by** a model checking its record of requests.

**How it showed.** `run --once` exited 3 without the alert, and a running phone showed it after 68 s.

**Cause.** The list of sources was renewed at a dial, and not when a directory came.

**Fix.** Each new version renews it.

**Cost.** None.

**Test.** `a_phone_that_was_away_while_its_shard_moved_asks_the_new_replica_at_once`.
