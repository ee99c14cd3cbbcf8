# A phone that lost a row forgot `--by-hand`

**Found by** a model, by reading.

**How it showed.** With the postbag's row gone from both copies, her next join or leave would have been posted.

**Cause.** A missing row took its default.

**Fix.** A damaged store that lacks that row carries its codes.

**Cost.** One who had posted them is told to carry the next, until she says `--by-relay`.

**Tests.** `a_phone_that_loses_any_one_row_still_carries_its_codes`.
