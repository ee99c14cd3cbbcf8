# A flipped bit in an older store's format number converted it wrongly, in place

**Found by** a model testing upgrades, from the code.

**How it showed.** A store by 0.4.0 whose 5 had become a 7 was spared two steps of the conversion, and its alerts no longer opened.

**Cause.** Those releases kept one copy of the number, and it was taken at its word.

**Fix.** They wrote only formats 1, 2 and 5. In a store with one copy, 4 and 7 are read as 5, 6 and 10 as 2, and 9 as 1. A 3 could be either of two, and is refused. A 5 is read as 1 if the store has `open_alerts`, a table that only format 1 had.

**Limits.** A 5 that became a 1 fails at the first step, with the file untouched, and 13 or more is refused as a later format. Both need a backup.

**Tests.** `a_flipped_bit_in_an_older_stores_format_changes_none_of_its_steps`, `a_store_of_format_1_that_says_5_is_converted_rightly` and `one_that_cannot_be_put_right_is_refused`.
