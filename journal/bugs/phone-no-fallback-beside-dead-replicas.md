# No fallback began while the other replicas were dead

**Found by** a model that tested the phone.

**How it showed.** An alert was saved, and one of two relays died. A whole reader got it from the survivor. An encrypted reader and a light reader never did, although the manual says that they read in another way.

**Cause.** A fallback waited until three replicas had answered, or a majority for light reads, so that two liars could not bring it on. Dead replicas never answer.

**Fix.** A replica that refuses her, or gives no sign of life, counts too. One that is full or keeps her in a queue does not. That replaced a special case for shards that had just changed.

**Cost.** A liar who is the only replica in her reach can make her spend her spare data on whole pages.

**Tests.** `any_survivor_is_enough_for_the_pages_that_it_has`, and `a_lone_survivor_gives_her_whole_pages` for encrypted reads.
`without_a_majority_a_phone_says_so_asks_for_nothing_less_and_is_back_in_time` had three survivors go on saving pages, and demanded that she read none of them. Its shard now stalls, as a real one does, and its demands are the same.
