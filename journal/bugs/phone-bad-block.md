# N97: one unreadable block stopped the phone

**Found by** a model testing the phone, and one reviewing the code.

**How it showed.** With EIO on the first block of either copy, `run`, `inbox` and `status` exited 1, though the other copy was whole.

**Cause.** SQLite reports that as an I/O error when it opens a file, and every I/O error counted as a fault outside the file.

**Fix.** A copy with a bad block, or whose file or journal cannot be opened for a fault of its own, is damaged, and is written anew. A shortage of files or memory is still no damage. If neither copy can be read, nothing is touched, since the disk may come back.

**Cost.** None.

**Test.** `a_copy_that_cannot_be_read_is_written_anew_from_the_other` (regressions).
