# A stray quotation mark swallows rows in a file with spaces

**Found** by a model testing the fixes to import. 0.4.0 stopped there. **It is open.**

**How it shows.** With `--remove-missing`, two people who were in the file were removed.

**Cause.** The exemption for addresses in `import/quotes.rs` takes the swallowed lines for one.

**Fix.** None has been tried.

**Test.** `a_stray_quotation_mark_swallows_no_row_of_a_file_with_spaces` is expected to fail.
