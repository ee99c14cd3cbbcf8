# A folder from before a change of passphrase was put back unnoticed

**Found** by a model testing the fix for N58, before it was released. She copies the 0.4.0 folder, upgrades, changes the passphrase, cuts off a phone and puts the copy back. No review was asked for, and the phone got the next alert.

**Cause.** The stamps that relays hand back were sealed under the store's key, which now changes. The copy could not open them, and took them for forgeries. A 0.4.0 folder has no witness either.

**Options.** Taking any stamp that does not open for a sign lets one relay stop her. Sealing them under the key that lasts lets the old passphrase, with a relay, read when her store changed, and so when she sent.

**Fix.** Stamps are sealed under the lasting key, and show only the mark of the last change of key. The true mark beside it is masked with the new key. The store keeps its earlier masks: a first try ignored their stamps, and the next tester rolled a disk back and changed the passphrase before starting.

**Cost.** Whoever has the old passphrase, an old copy and a relay can forge a stamp, and so make her review. A stamp has 64 random bits where it had 128.

**Test.** `a_copy_from_before_a_change_of_key_is_in_doubt_and_reads_no_later_mark`, which was written with the fix. The tester's script failed before it.
