# A shard whose relays were all copied to new machines waited for a repair

**Found by** a model testing release 0.7.0, in 7 of 7 tries. Six more moves of three, four and six real relays, started up to 2 s apart, waited four times on 0.7.0 and never with the fix.

**Cause.** A move is recognised by every disk being a copy. The first replica to pass the gate became sound, and the rest then saw a lost majority beside a survivor that had been off.
The simulated move missed it, because it started all the replicas at the moment that they stopped.

**Fix.** A replica reports that it began as a copy until it has had a leader, and counts as one in a move until then.

**Open.** If that first replica's process is restarted before the others have passed, they still wait for a repair, because it remembers only in memory that it began as a copy. Keeping that on its disk until it has had a leader was not tried.
`a_move_goes_on_though_the_first_replica_to_pass_the_gate_is_restarted` is expected to fail.

**Tests.** `so_do_replicas_that_are_stopped_and_started_one_by_one` in the simulation, and `relays_that_are_all_stopped_and_copied_go_on` on real processes.
