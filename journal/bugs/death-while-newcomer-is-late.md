# One death stopped a shard whose newcomer was late

**Found by** a model testing [the fix for plans that stop a shard](plan-stops-shard.md).

**How it showed.** A replacement took effect before its newcomer ran. Then another relay died, and the shard stopped with a majority of its voters up.

**Cause.** Pages moved to the new version once a bare majority of its list was heard. The dropped relay's signature then no longer counted, and pages never go back a version.

**Fix.** Pages stay on the voters' version until the newcomers report (`node/staying.rs`). Whoever can commit a round can then sign it.
Only a leader that the new version lists may stay for this reason, and followers allow it 10 s more than they took to hear the newcomers.

**A first version** let any leader stay. Two tests of a liar failed, since the replaced leader could then hide its own replacement.
A second also put off other relays' new addresses, and a model testing it stranded a phone that way. A new address now ends this wait: `a_new_address_does_not_wait_for_a_newcomer`.

**Cost.** Until the newcomer runs, phones that read whole pages may not learn of the replacement, and the old version cannot be closed. Replicas still cut their links to the dropped relay at once.
After the death, taking it back costs 6 to 8 s.

**Tests.** `a_majority_of_the_voters_goes_on_if_one_dies_after_the_plan_has_taken_effect`, and the seeded `a_majority_goes_on_whether_the_newcomer_is_early_late_or_absent`.
Seven tests waited for pages to name a version whose newcomer was off, which is the cause of this bug, so their set-ups changed.

**What it leaves.** [change-while-newcomer-is-late](change-while-newcomer-is-late.md) and [light-readers-await-newcomer](light-readers-await-newcomer.md).
