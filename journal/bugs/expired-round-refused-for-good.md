# A one-way cut and one expired round stopped a shard for good

**Found by** the replica's new check of liveness, in 3 of its first 600 schedules. It was not shown on real processes.

**How it showed.** A slow disk let a round expire in the leader's log. The connected majority never published again.

**Cause.** A replica refuses an expired round if a majority reports that it lacks it, on the ground that this majority can elect another leader. A replica that
is heard and hears nothing reports too, and elects nobody. The round's holder and the others could also come to different views, from different reports.

**Fix.** A report counts only if it shows that its sender hears us. A holder stands aside for two full waits, and then stands after all. That left 2 of 4,000, in which
the leader did not get the reports on which its followers refused. So a leader that has passed itself over twice, with entries uncommitted, steps down.

**Cost.** A lying leader's held rounds are refused only by a follower that a majority both tells and hears.

**Tests.** `a_connected_majority_publishes_while_the_rest_stay_faulty`, which passes on seeds 0 to 3,999, and `a_one_way_cut_does_not_leave_a_round_refused_for_good`.
