# One follower's pause linked a replaced relay again

**Found by** a model testing the fix of [the late newcomer](late-newcomer.md). Release 0.4.0 does not do it.

**How it showed.** Before a replaced relay's successor had been voted in, one follower of six was paused for 6 s. The shard went on, yet that follower linked to the replaced relay until the swap. No harm to pages was shown.

**Cause.** `review_needed` took the replica's own silence for a stall of the shard, and its peers' reports had expired, so it waited only 1.5 s. A replica that was cut off did the same.

**Fix.** The wait starts afresh when the replica's own review is 3 s overdue, and for as long as it hears too few voters to make a majority even with the dropped ones.

**Cost.** A long flush looks like a pause too. In 36 simulated shards that needed the replaced relay, with syncs of 0.8 to 3.2 s, eight pages took 73 s on average where they had taken 67 s. None stalled.

**Tests.** `nor_does_one_followers_pause_link_it_again`, `a_replica_that_was_paused_or_cut_off_for_any_time_does_not_link_it_again` and, for the cost, `replicas_with_slow_disks_take_a_replaced_relay_back`.
On six real relays three pauses of 6 s left the replaced relay without links. Without the fix the same run linked it again.
