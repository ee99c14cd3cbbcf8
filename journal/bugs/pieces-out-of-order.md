# N1, N2: after a crash a phone lost an alert of several columns

**Found by** two models, testing the phone and alerts in pieces.

**How it showed.** A phone that restarted without its look-back never showed an alert to a long list, or a long text, and said `Current`.

**Cause.** The newest pages were previewed on the same waiting records as the pass in order. A preview used a bundle up, or moved a record on to a piece before the cursor, and those pages only filled the window. Of two readings of one record, the older was kept even if it had got less far.

**Fix.** Pages out of order work on a copy of all that waits (`Contact::ahead`), which is never stored. The stored state is then a function of the pass in order. Searching the look-back
alone was the first idea. It fails when a late copy of a piece moves a record on, since the next piece may then lie in pages that were passed. The look-back is searched too, for records that light reads left, and the further of two readings stays.
The migration has a phone with a waiting record read that record's day again.

**Cost.** A preview learns only keys from the pass in order. The upgrade costs such a phone up to two days of pages, and shows a relay that it had a waiting record.

**Test.** `simulation::pieces`, a seeded test that was written first. Before the fix 11 of 16 seeds lost an alert, lists and single texts both. It plays no repairs: `scenarios` has those. Also `the_upgrade_has_a_phone_read_again_only_if_a_record_waits_for_a_text_that_it_passed`.
