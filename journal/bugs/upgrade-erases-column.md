# The upgrade erased a real column, and scheduled alerts went to the wrong people

**Found** by a model testing the fix for [N25](copies-drift.md), before it was released. Ids 1 to 6 had flats 1, 2, 3, 4, 4 and 5. After the upgrade "Flat number" was another name for the id, and flat 5's alert went to a tenant of flat 4. A scheduled `--only "Tags=north, arrears"` went to nobody.

**Cause.** The migration guessed. It took a field for a copy if half of its values agreed, and erased the others as drift. It did the same to a whole name, and to a part of a name that was not in the name, such as a nickname.

**Fix.** A field goes only if it has a usual heading, and is the id or the name for everyone. A first try still took any field that was the name for all who had it, and the next tester lost "Signed by" to that. No part of a name goes. A column of groups goes only if each cell names one group, and only there is a value that differs still taken for drift: 0.4.0 made groups of those headings itself. That guess was [wrong too](upgrade-changes-group.md).

**Cost.** A copy of an id or a name that had drifted under 0.4.0 stays as it was, in plain sight, until the next import.

**Test.** `of_the_fields_that_0_4_0_stored_only_true_copies_go`, which had asserted the erasing, and `an_id_or_a_name_goes_only_under_a_usual_heading_and_if_it_is_everyones`.
