# After the upgrade, only a phone that held half an alert read the day again

**Found** by a model testing the phone. A relay or a cache saw that she had had an alert, and the pages were reported twice. 0.4.0 had neither fault.

**Cause.** The migration marked pages to be read again only if a record waited for its text, and the next run with whole reads went back unasked.

**Fix.** Every upgraded phone goes back, to the start of the day before its cursor's. That point follows from the cursor alone: `as_of_ms` would not do, since under light reads it depends on what she wants. Only the reader goes back. The keeper's cursor stays, so those pages are searched for texts and for nothing else, and none is reported again.

Marking every phone as overflowed was set aside: each light reader would say `WAITING`, and keep its old keys, until she read whole pages. A light reader says so only while a record from before the upgrade waits. If she leaves that for over two days, a later whole read goes back where other phones no longer do, as after any `WAITING`.

[Short runs never ended that search](search-never-ends.md), so it now goes on beside the cursor.

**Cost.** Once for each phone that reads whole pages, one to two days of them, as far as relays still hold those. New alerts are shown meanwhile. The store has one more row.

**Test.** `the_upgrade_finds_a_text_that_was_passed_and_shows_no_relay_whether_there_was_one`. It replaces a test whose name stated the leak, and keeps its assertions.
