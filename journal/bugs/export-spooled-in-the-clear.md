# Open: an export waits in a temporary file that is not encrypted

**Found by** a model that read the journal and the code of release 0.8.0.

**How it shows.** An organizer exports her roster, her alerts or the links for a mail merge. Whoever later reads the free blocks of the agent's disk may find them, and a link that is still unused enrols anyone.

**Cause.** `export` writes the workbook to a file that has no name, so that a large one needs little memory. The workbook's library spools its rows in the same way. Neither file is encrypted.

**Untried cure.** Encrypt the spool under a key that is held only in memory, or stream the workbook to the caller. Either needs a way to write rows without the library's own spool.

**Test.** `the_file_that_an_export_waits_in_shows_no_link`, which is expected to fail. It covers the finished workbook only.
