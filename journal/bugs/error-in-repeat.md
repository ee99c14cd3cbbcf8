# N51: an error cell took someone out of a group

**Found by** a model testing imports.

**How it showed.** One of Bo's two rows had `#N/A`, and he left North.

**Cause.** A column counted as unread only if all her rows were.

**Fix.** One is enough. It cost nothing.

**Test.** `an_error_in_one_of_her_rows_takes_nothing_away`.
