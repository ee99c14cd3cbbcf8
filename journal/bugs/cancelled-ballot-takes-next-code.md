# A cancelled ballot's correction had the next code

**Found by** a model testing [editions](../kept-values.md#editions).

**How it showed.** A ballot was cancelled part way, and the next list was imported with `--keep-values`. A correction then had that list's codes.

**Cause.** Of the alerts that had ended, only saved and expired ones got editions.

**Fix.** Every merged alert that has started gets them.

**Cost.** Like a saved one, it counts as the later alert of its field, so `take_new` no longer mends an earlier edition.

**Test.** `the_correction_of_a_ballot_that_was_cancelled_part_way_has_its_codes`.
