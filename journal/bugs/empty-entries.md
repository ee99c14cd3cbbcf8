# K22: a liar could make its peers sync without end

**Found by** a model that reviewed the lying leader.

**Cause.** Rounds are limited by the clock, and nothing else was. Empty entries, changes that change nothing, stale rounds, new terms, snapshots and false restarts each cost a sync or more.

**Fix.** Each peer has one allowance for all of them: four a second, and 16 at once (`allowance.rs`). One empty entry for each term would not have done, as the liar chooses the terms.

**Cost.** A replica that copies a log with more than 16 such entries takes a quarter of a second for each further one.

**Test.** `a_leader_cannot_make_its_followers_sync_empty_entries_without_end`, with seven lies.
