# N89: a follower whose clock was behind stopped the shard once it restarted

**Found by** a model testing the replicated core.

**How it showed.** Three relays, one down, and one an hour behind. Alerts were saved until that one's process restarted.

**Cause.** What it had learned of the right time died with the process, and one peer's word is not enough to learn it again.

**Fix.** Twice a second a replica notes that time beside its bookmark, against the machine's uptime. The last round in the log would have done only for a restart of
under 4 s. The test then found a second cause: a round that was committed late set the log's time back by as much, for good. That time no longer falls.

**Cost.** A small write to memory. After a reboot the gate needs a second peer anyway, and so a second clock.

**Tests.** The two `a_follower_whose_clock_is_behind_…` tests, in `simulation/liveness.rs` and the regressions. Only the first was seen to fail without the fix.
