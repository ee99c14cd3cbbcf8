# A missing backup folder gave "os error 2"

**Found by** a model testing the console.

**Cause.** The system's error was passed on as it was.

**Fix.** Choosing the folder, and each automatic backup, say that there is no such folder and what to do. The folder is not made, since its disk may only be out.

**Test.** `a_missing_folder_is_called_that`.

**Cost.** None.
