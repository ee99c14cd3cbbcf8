# A join showed that it was for a new organizer

**Found by** a model testing the guards.

**How it showed.** Two like phones opened links. Only the one that joined the newly added organizer asked relays for the directory before it posted.

**Cause.** The lookup was skipped if the phone knew the organizer.

**Fix.** `Lookup` is no longer told the organizer. Every link is looked up, unless the phone's codes go by hand, and then none is. A lookup that fails leaves the directories that the phone had.

The app differs, because it looks up before she says whether she carries her code. Asking relays then would show them a join that she meant to hide. So after its first join it asks only its own address, and its reader brings later versions, as it would anyway.

**Cost.** A link from a known organizer takes four small requests, and up to 35 s if nothing answers. A phone whose codes go by hand must catch up, or be given the folder, before it can join an organizer whom it does not know. The app cannot join one whose listing is not yet in force, unless its address has that version.

**Tests.** `every_way_to_join_and_leave_dials_the_same_for_a_new_organizer_as_for_a_known_one`, on real processes; `join-twins.test.js`; and the test in `net/lookup.rs`, which had required the bug.
