# The upgrade refused a damaged store that 0.4.0 rebuilds

**Found by** a model testing damaged stores.

**How it showed.** With one damaged leaf of people or alerts in a store of 0.4.0, the new agent said to restore a backup. That was so for 23 of about 70 random damages on which 0.4.0 starts.
With one leaf written over another it started, and reported 20 alerts lost where 0.4.0 loses 4.

**Cause.** A rebuild migrated the damaged file, and only then copied what could be reached. The migration's walk stops at a bad leaf, or jumps over sound ones, whose rows stayed in the old format.

**Fix.** The reachable rows go into a fresh file of the old format, and that is migrated. So no migration reads a damaged tree, and the original is untouched until the rebuilt store is accepted.
This replaces the copy by `VACUUM INTO`, which helped only when the table itself was sound.

**On real processes.** Each of the 21 leaves of a store of 0.4.0, with 200 people and 60 alerts, was zeroed, had a bit of its head flipped, and had another written over it. Release 0.4.0 starts on 57 of those 63.

| Of the 57 | Refused | Lists fewer people or alerts than 0.4.0 |
| --- | ---: | ---: |
| Before | 33 | 6 |
| After | 0 | 0 |

Every loss came with a `damage` warning.

**Cost.** Such a rebuild needs room for two copies beside the store, as it did when the table was sound.

**Tests.** `an_older_store_with_a_damaged_leaf_*` and `an_older_store_with_one_leaf_written_over_another_*` in `store/salvage.rs`. Both fail without the fix.
