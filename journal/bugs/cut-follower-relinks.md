# A follower that was cut from its leader linked a dropped relay again

**Found by** a model testing replacements on real processes. The shard lost no page, yet the link stayed until the swap. No harm came of it.

**Cause.** The follower took its own lack of a leader for a stall of the shard.

**Fix.** A sound voter does not count time in which its peers report new pages beyond its log. A learner does: it may need a leader that has been dropped, and the swap waits for it.

**Cost.** If the shard then does stall, that voter takes the relay back about a round and a second later. A liar that stays can report pages and so put that off, but it can [stop its shard](stopped-by-a-liar.md) anyway.

**Test.** `nor_does_a_follower_that_is_cut_from_the_leader_alone`. All 16 seeds fail without the fix.
