# Two starts at once on a damaged store lost confirmed writes

**Found by** a model testing damaged stores.

**How it showed.** With a flipped bit in the header, both starts rebuilt the store, and the one that ran on had a deleted file. A cancel that it confirmed was gone after a restart.

**Cause.** The only lock was SQLite's on the file, which a rebuild replaces.

**Fix.** A start locks the folder until it has the store open. The next then meets SQLite's lock. Where a file system cannot lock a folder, it is as before.

**Test.** `of_two_starts_at_once_on_a_damaged_store_one_runs_and_keeps_its_writes`, which failed before the fix.
