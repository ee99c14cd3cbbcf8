# A dozing phone stayed healthy after its run had stopped

**Found by** a model testing the phone.

**How it showed.** A run with `--reads doze` was stopped or killed, and an alert was saved. 15 s later `member status` still exited with 0.

**Cause.** The status allowed for the last run's pause between reads, though no next read was coming.

**Fix.** The pause counts only in a run, or while another handle sees that run's lock. On real processes, a stopped and a killed phone now exit with 3, and a running one with 0.

**Test.** `dozing_excuses_old_pages_only_while_the_run_lasts`. The seeded test of plans had expected a stopped dozer to be current, and now asks while its last run is on.
