# A row landed on someone who was added by hand

**Found** by the model that fixed [the wrong column of ids](wrong-id-unasked.md), and left open then.

**How it showed.** The roster's ids were member numbers, and Bo was added by hand under his flat's, 7. A sheet of arrears with no names gave him member 7's.

**Cause.** Nothing recorded which ids had come from a list.

**Fix.** The roles now keep the numbers under a million that lists have had for ids, in at most about 130 KB. A row with no name for any other such id asks for `--id`. A row with a name was already compared by it.

**Not covered.** Ids that were on the roster at the upgrade count as listed. So do ids with letters, which seldom meet by chance. `--id` is her word that the column has the roster's ids.

**Tests.** `a_nameless_row_does_not_land_on_a_number_that_she_typed`.
