# A crash in a restore left a journal full of people, which nothing erased

**Found by** a model testing power cuts, which saw the files and did not look inside.

**How it showed.** `org restore` was killed at every seventh write and then run again. After 13 of 15 kills a `*.lantern-partial-journal` stayed for good, and
nine of those held every person's row. They are sealed under the store's own key, so they outlast a removal. Each further crash added a file.
Crashes also left `.tmp*` files, without bound: an agent's lease or an endpoint that it never announced, a phone's last public pages, a relay's sums.

**Cause.** The sweep of [N70](backup-left-behind.md) knew partial stores, but not SQLite's journals of them. Small files were staged elsewhere, under a name that any program might use.

**Fix.** A journal goes with its partial store. Small files get the same suffix and a lock, and an agent, a relay and a phone each sweep their folder at a start. The same kills now leave nothing.

**Not covered.** Small `.tmp*` files from earlier releases cannot be told from another program's, and stay. So do a phone's where the standard library has no file locks, and those in subfolders or the administrator's folder.

**Tests.** `a_crash_in_a_write_to_a_partial_store_leaves_no_journal`, `a_sweep_takes_what_a_crash_left_and_nothing_else`, and `*_deletes_the_partial_files_that_a_crash_left` in the relay and the phone.
