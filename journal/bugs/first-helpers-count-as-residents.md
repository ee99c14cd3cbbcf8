# Open: the newcomers of a second column's first sheet also count under the first column

**Found** by the test of [another fix](shared-columns-keep-old-groups.md).

**How it shows.** The first `Helps` sheet has only outside volunteers, and is imported without `--keep-groups`. They then count as living where they help, even once the organizer has said that the columns differ.

**Cause.** That sheet stores no copies, since it may be `Block` under a new heading. Later nothing says which people had their group from it.

**The untried cure** is to remember whom such a sheet added, until the question is answered.

**Test.** `the_newcomers_of_a_second_columns_first_sheet_have_nothing_under_the_first`, which is expected to fail.
