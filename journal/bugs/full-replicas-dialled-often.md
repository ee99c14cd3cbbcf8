# A phone that every replica turns away keeps dialling

**Found** in [the restart storm](restart-storm.md). Its expected failure was deleted when relays got queues, and is now back.

**How it shows.** While all six replicas say that they are full, a light reader dials 129 times in 180 s, with seed 0. The test allows 45.

**Cause.** `REDIALS` in `reader/subscribed/line.rs` waits 1 to 2 s between dials. She slows to one in 5.5 s only once some replica has given her a place in its queue.

**Why it stayed.** Two replicas may go on saying that they are full after the other four have room. She is promised her alert within 10 s of that, so any 10 s must have dials to three replicas. That is at least 54 in 180 s.
So the limit needs relays that tell her when to return, and a promise that allows for it. [A wait of up to 64 s](restart-storm.md) was tried, and held phones for a minute.

One dial in 5.5 s, as soon as three replicas are full, was tried too (a6dc5f16). It met the limit, but she then needed up to 17 s to get past two replicas that stayed full. We undid it, since that breaks the promise.

**Fix.** A full relay passes on [the signed word](../crowds-at-the-door.md) of the others that are. While a majority's lasts, which is 5 s unless thousands are turned away, one dial does for all. Two replicas alone cannot hold her, so the promise stands.

**Tests.** `a_phone_that_all_replicas_turn_away_dials_seldom`, with its limit unchanged, `nor_can_they_by_saying_that_the_others_are_crowded_too` and `nor_by_staying_full_after_a_crowd_has_left_the_others`.
