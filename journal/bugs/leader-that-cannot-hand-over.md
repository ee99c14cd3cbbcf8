# N78, N89: a leader that did its shard no good kept the lead

**Found by** a model testing the replicated core.

**How it showed.** A leader that could not dial the next two replicas made no page for as long as that lasted. So did one whose clock went wrong
while one of three replicas was down.

**Cause.** The successor was always the first in the directory's order that looked fit. One that no longer heard the leader looked fit, since its reports
still came. With two clocks, each takes the other for wrong, so nobody looked fit. A bare majority cannot shun its leader, which is part of it.
A test showed a third case: only the last two failures were remembered, so three bad leaders took turns and the other two never led.

**Fix.** One rule: a leader that has passed itself over hands over to a replica that answers it, fit or not, and first to the one whose turn is longest
ago. Every failure is remembered for ten minutes. A follower calls a round expired only if a majority's clocks do, since its own may be the wrong one.

**Cost.** In a shard where no leader can publish, the lead goes round all replicas.

**Tests.** In the replica's `simulation/liveness.rs`: `a_leader_that_cannot_send_to_the_next_two_…`, `a_leader_whose_clock_goes_wrong_…` and `every_replica_gets_its_turn_…`.

**Still open.** With committees and five relays, two wrong clocks leave three relays for four seats. No choice of leader helps.
