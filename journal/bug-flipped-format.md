# A flipped bit in an older store's format number converted it wrongly, in place

**Found by** a model testing upgrades, from the code.

**How it showed.** A store by 0.4.0 whose 5 had become a 7 was spared two steps of the conversion, and its alerts no longer opened.

**Cause.** Those releases kept one copy of the number, and it was taken at its word.

**Fix.** They wrote only formats 1, 2 and 5. In a store with one copy, 4 and 7 are read as 5, 6 and 10 as 2, and 9 as 1. A 3 could be either of two, and is refused.

**Limits.** A 5 that became a 1 fails at the first step, with the file untouched, and 13 or more is refused as a later format. Both need a backup. A 1 that became a 5, in a store by 0.1.0 or 0.2.0, is still taken at its word, and its alerts miss steps of the conversion. The expected failure is `format-1-read-as-5`.
No fix was tried. Only format 1 has the table `open_alerts`, which could tell the two apart.

**Tests.** `a_flipped_bit_in_an_older_stores_format_changes_none_of_its_steps` and `one_that_cannot_be_put_right_is_refused`.
