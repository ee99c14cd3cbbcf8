# N99: a run ended when the process was briefly out of files

**Found by** a model testing the phone.

**How it showed.** The run exited with "Too many open files".

**Cause.** Each batch opens the folder to lock it, and that failure was not among those that a run outlasts.

**Fix.** It now is: the run says `CannotStore` and goes on from memory, unless the folder is gone. A failure to show other handles its progress no longer ends it either.

**Cost.** None.

**Test.** `a_run_outlasts_a_folder_that_it_cannot_open_for_a_while`.
