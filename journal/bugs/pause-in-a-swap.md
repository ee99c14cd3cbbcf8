# One pause in a swap of voters stopped a shard for good

**Found by** a model testing the administrator's tools.

**How it showed.** Three replicas were going down to one, which was paused for 8 s. Afterwards the shard had no leader.

**Cause.** The rules for expired rounds and idle leaders counted a majority of the new voters only. The one new voter refused a round that the old ones held, and could not win their votes.

**Fix.** In a swap both rules need a majority of each set, as an election does. It cost nothing.

**Test.** `a_pause_of_the_only_new_voter_does_not_stop_a_swap` in `simulation/liveness.rs`.
