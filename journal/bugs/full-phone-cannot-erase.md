# On a full disk a phone could not delete an alert or leave

**Found** by a model testing the fix for N68, before it was released. 0.4.0 did both on the same disk.

**Cause.** Erasing now writes the table afresh, which journals every page. The journal was only as large as the largest commit so far.

**Fix.** After each commit the journal is grown to the database's size. Removing one copy to make room was set aside: if another program takes the room, the next try removes the last copy.

**Cost.** The folder takes at once the room that its first erasure would take.

**Test.** `erasing_needs_no_more_room`.

## If the disk was full before the upgrade

The next tester filled a 0.4.0 phone's disk before the new program's first write, so no room had been kept, and `delete` and `leave` failed.

If SQLite says that the disk is full, and the other copy is whole, a copy is now erased in place with its journal in memory. A crash then damages at most that one, which the next opening writes anew.
Writing row by row would have left the moved rows' copies in the file, which is the leak that writing afresh had closed. A file system that copies on write has no room even for this.

The test is `a_phone_whose_disk_was_full_before_it_was_upgraded_can_delete_and_leave`. It replaces an expected failure that only compared files' sizes on a disk with room, where the journal is still meant to grow.
