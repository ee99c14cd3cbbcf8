# N91: after a longer retention and a repair, an empty disk never recovered

**Found by** a model testing the replicated core.

**How it showed.** A wiped replica stayed `recovering` at the repair's page.

**Cause.** A repair gives an empty disk a log of its own version, which begins at page 0. Every snapshot then pruned more than that version's retention allows.

**Fix.** A recovering replica that has applied nothing since the repair judges a snapshot by the shortest retention of any version, as one with no log always did. It cost nothing.

**Test.** `an_empty_disk_recovers_after_a_longer_retention_and_a_repair` in `simulation/liveness.rs`.
