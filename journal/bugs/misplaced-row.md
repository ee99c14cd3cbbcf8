# One flipped bit in a row's number stopped the agent

**Closed in 0.6.0,** with `misplaced-row-in-a-rebuild`, by [a sum of all rows](../whole-store.md). What follows is the mend of 0.5.0.

**Found by** a model testing damaged stores.

**How it showed.** In one copy, a row's number became that of the note of a lost write, and the agent asked for a review. Another became that of the keys' lineage, and the agent did not start.

**Cause.** Most stores lack both rows, and both are read before the copies are compared. The stray row did not open there, so it was taken for a damaged one that belonged there.

**Fix.** A look-up ignores a row that only one copy has, if the other holds the same bytes under a number where they open. The comparison then mends it.

**Test.** `a_row_under_a_damaged_number_is_not_taken_for_the_one_that_belongs_there`, which fails without the fix.

**Its tester** found that the directories, which are scanned before the copies are compared, still stopped a start. Damage among them now has the copies compared at once (`nor_does_a_damaged_number_in_one_copy_cost_the_directory`).
At first it did so in a broken tree too, which asked for a needless review (`copies_are_not_compared_for_the_directorys_sake_while_a_tree_is_broken`).

**Still open: `misplaced-row-in-a-rebuild`,** which has an expected failure. If other damage forces a rebuild, that copies the first table alone and loses the misplaced row, although the second has it.
No fix was tried. It could copy both tables whenever they differ, and drop the misplaced row.
