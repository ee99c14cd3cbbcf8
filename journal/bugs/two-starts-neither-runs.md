# Of two starts at once, often neither ran

**Found by** a model testing the operator's tools. Both said that the agent was already running, in 22 of 30 tries, and in 11 of 25 with 0.4.0.

**Cause.** A start first looks whether the store is free, which takes its lock for a moment. That look came before [its turn](two-starts-lose-writes.md), so it could refuse the other's start, or be refused by the other's look.

**Fix.** The look takes a turn too.

**Cost.** It waits while another start opens or rebuilds the store, or another program has locked the folder, and says so.

**Test.** `a_look_at_the_store_waits_for_anothers_turn` in `interface/setup.rs`.
