# An export waited in a temporary file that was not encrypted

**Found by** a model that read the journal and the code of release 0.8.0.

**How it showed.** An organizer exported her roster, her alerts or the links for a mail merge. Whoever later read the free blocks of the agent's disk might find them, and a link that is still unused enrols anyone.

**Cause.** The workbook was written to a file that has no name, so that a large one needed little memory. The workbook's library spooled its rows in the same way. Neither file was encrypted.

**Fix.** The workbook is written in one pass, into a file that is encrypted under a key which only memory has. The library can keep rows only in memory or in a plain file, so the agent now writes the few parts of a workbook of texts itself. Streaming it to the caller was rejected, since a slow reader would hold up imports and a late failure could not be answered.

**Cost.** About 130 lines in place of the library. In one run each, an export of 600,000 people took 10.3 s of processor time against 13.0 s, and was 4% larger.

**Test.** `the_file_that_an_export_waits_in_shows_no_link`.
