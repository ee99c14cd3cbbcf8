# Saving one file could delete another that was being made

**Found by** a model reading the sweep of what a crash leaves behind.

**How it showed.** In tests of the crate, in three ways.

| Case | Result |
| --- | --- |
| An export or a backup is saved in the agent's own folder while the agent makes a backup | That backup fails |
| The same, just before SQLite opens the copy | SQLite makes another file of that name, which passes the check. The backup is read from the deleted one, so it holds no store and yet counts as made |
| A file is saved in a folder that another process sweeps without pause | 10 of 200 saves fail |

The second was staged by hand, since its window is that between two calls. None was shown on real processes.

**Cause.** Saving a file first deletes every partial file in its folder that is not locked. The agent's copies of its store are not locked, and other files were locked only after they had been made.

**Fix.** A folder that holds a store is swept only by whoever has that store open. A file that is swept before it is locked is made again. A backup is read from the file that was checked, or fails.

Locking the copies too was set aside on paper: where `flock` and SQLite's locks are one mechanism, as on NFS, SQLite could not open them.

**Cost.** What a crashed export leaves in the agent's own folder stays until the agent next starts.

**Tests.** One for each case in `store/staging.rs`, and each fails without the fix. `what_a_crash_left_is_deleted_and_nothing_else` now saves in a folder that holds no store.
