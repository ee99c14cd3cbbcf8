# N47: `--opt-out` ignored yes under a heading that ends in "status"

**Found by** a model testing imports.

**How it showed.** Ana said yes and got the alert.

**Cause.** The guess from the heading overruled her choice.

**Fix.** A heading now says only which way round the column is. One that speaks of opting out, with a cell that would, is a question if she has not chosen.

**Test.** `a_column_that_may_hold_opt_outs_is_never_ignored`.
