# N9: a light reader lost a group alert after a burst

**Found by** a model testing the phone.

**How it showed.** The alert was never shown, and nothing said `WAITING`.

**Cause.** A cohort's column that left the reach unfetched counted as done. Her own record later linked to it, and it was neither wanted nor reported.

**Fix.** Only a column that was fetched, or reported as missed, is done.

**Cost.** None.

**Test.** `a_light_reader_that_a_burst_has_outrun_knows_what_a_whole_read_must_make_up`, whose seed 6 failed before.
