# N63: on a rota each offer waited for a sync

**Found** by a model testing the rota. On a disk with 1.15 s syncs an agent made 6 offers in 72 s while silent and 1 while she sent,
which a passive observer could see. With 2 s syncs she never offered.

**Cause.** The lease reaches 10 s ahead and was renewed only at an invite. With turns further apart it had always run out, so each
offer raced a sync on the disk that real work also uses. The dropped offer was not counted anywhere.

**Fix.** The lease is renewed at every tick. Her bare clock would not do for that: one that is 50 s fast would write a lease that silences
her next start. So her time is held between the newest receipt's, carried on by the steady clock, and 10 s later. An offer that the
lease does not cover is counted in `invites_rejected`.

**Cost.** On a rota an agent now syncs every 4 s, as with a committee, and waits up to 10 s after a crash.
A disk that stalled for over 6 s still stopped her offers, which is [K32](stalled-disk.md).

**Tests.** `rota::turns::a_slow_disk_costs_no_turn`, and the one in `crates/sending/src/lease.rs`.
