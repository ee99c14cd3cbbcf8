# N79, K21: slow syncs gave elections without end

**Found by** a model testing the replicated core. K21 had guessed it for syncs that are slow on all replicas.

**How it showed.** Three relays, one with syncs of a second, and the leader killed: no page in 90 s.

**Cause.** A vote waits for a sync, and the candidate gave up after a fixed 750 ms. Its next term needed another sync.

**Fix.** Each term that brings no page doubles all of Raft's waits, up to eight times, by letting only some ticks count. The leader's wait for its majority
is among them, or it would lose at once what it had won. A reset at the first page would have started the same trouble again, so the waits fall only
to what the last 5 s have needed. `current` keeps the short wait, so readers are told as soon as before.

**What it broke at first.** In 1 of 3,000 fresh schedules, two replicas held an expired round. Each won by its longer log and stepped down at once, and
with longer waits the third took over a minute to get its turn. A replica with such a round no longer stands.

**Cost.** Just after three failed terms, replacing a dead leader takes 6 s where it took under one, and about 15 s if all replicas are reluctant. Syncs of well over 3 s
on a replica that the majority needs are untested, and may still stop a shard.

**Tests.** In `simulation/liveness.rs`: `a_slow_disk_that_a_bare_majority_needs_…`, `replicas_whose_disks_are_all_slow_…` and `replicas_whose_last_round_has_expired_…`.
