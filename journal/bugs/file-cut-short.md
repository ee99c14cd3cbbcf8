# A file that was cut short stopped a phone or an agent, though its second copy was sound

**Found by** the fuzz target `phone_store`, after 55 inputs. A model then tried the same on an agent.

**How it showed.** With 4,000 bytes missing from the end of `phone.db`, `mirror.db` or `agent.db`, every start ended in "disk I/O error".

**Cause.** SQLite fills a short page with zeros, but where it reads the rest of a long row straight from the file, it fails with `SQLITE_IOERR_SHORT_READ`. Both stores took that for a disk that might come back, and so mended nothing.

**Fix.** That error counts as damage. The phone writes the copy anew, and the agent rebuilds its store. Neither lost anything on real processes. It costs nothing.

**Not covered.** An agent still refuses to start if the cut row belongs to the copy from which it rebuilds. The last row to be written is the other copy's.

**Tests.** `a_file_that_ends_inside_a_long_row_is_damaged` and `a_file_that_ends_inside_a_long_alert_is_rebuilt_from_the_other_copy`.
