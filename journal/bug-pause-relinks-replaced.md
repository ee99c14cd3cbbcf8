# One follower's pause links a replaced relay again (open)

**Found by** a model testing the fix of [the late newcomer](bug-late-newcomer.md). Release 0.4.0 does not do it.

**How it shows.** Before a replaced relay's successor has been voted in, one follower of six is paused for 6 s. The shard goes on, yet that follower links to the replaced relay until the swap. No harm to pages was shown.

**Cause.** `review_needed` takes the replica's own silence for a stall of the shard, and its peers' reports have expired, so it waits only 1.5 s.

**Fix.** None has been tried. It could start its wait afresh when its own review is overdue, and while too few voters are in touch for the replaced one to make a majority.

**Test.** `nor_does_one_followers_pause_link_it_again` is expected to fail.
