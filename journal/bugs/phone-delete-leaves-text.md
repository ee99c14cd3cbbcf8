# N68: deleted alerts stayed in the phone's database

**Found by** a model testing the guards.

**How it showed.** About 2 in 100 alerts had a second copy in the file, which a deletion left.

**Cause.** `secure_delete` does not blank what SQLite leaves behind when it moves rows between pages.

**Fix.** A write that drops a row or a secret first deletes all rows, which frees and blanks every page, and then writes the rest, in one transaction. So does the migration.
`VACUUM` would need a second step that a crash can skip, and gives blocks back to the file system unblanked.

**Cost.** Each deletion and each midnight writes both files anew.

**Test.** `no_deleted_alert_is_left_in_the_files_of_an_inbox_that_has_many_pages`. Its first form deleted every second alert, and passed without the fix. It now deletes those that are in the file twice.
