# A column that was skipped in one list is skipped in another

**Found** by a model testing the fixes to import. It is worse than 0.4.0. **It is open.**

**How it shows.** After an arrears sheet with `--skip Name`, next month's main list has a new heading, and so borrows that choice. A new tenant takes over the entry and its phone unasked. The same hides groups and opt-outs.

**Cause.** `import/assigned.rs` contests a borrowed skip only if the heading is a stored field, which names, groups and opt-outs are not.

**Fix.** None has been tried. Borrowing no skip at all is the first thing to try.

**Test.** `a_name_that_was_skipped_in_a_side_list_is_read_in_the_main_one` is expected to fail.
