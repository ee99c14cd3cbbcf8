# On a full disk a phone could not delete an alert or leave

**Found** by a model testing the fix for N68, before it was released. 0.4.0 did both on the same disk.

**Cause.** Erasing now writes the table afresh, which journals every page. The journal was only as large as the largest commit so far.

**Fix.** After each commit the journal is grown to the database's size. Removing one copy to make room was set aside: if another program takes the room, the next try removes the last copy.

**Cost.** The folder takes at once the room that its first erasure would take.

**Test.** `erasing_needs_no_more_room`.

**Still open: `upgraded-on-a-full-disk`.** The next tester filled a 0.4.0 phone's disk before the new program's first write, so no room had been kept. `delete` and `leave` then fail, and say why, until some room is made. Writing row by row when the disk is full may cure it, and has not been tried. Its test is expected to fail.
