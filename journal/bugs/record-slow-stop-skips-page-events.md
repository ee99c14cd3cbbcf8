# After a slow stop, a phone reported none of the pages that it had missed

**Found by** a model whose record of cursors had gaps. The pages were read, and their alerts shown.

**Cause.** A stop that takes over 10 s ends the process with no stored cursor. The next run could not know what the app had heard, so it left out every `Page` event from before it began.

**Fix.** Once a run will tell of no more pages, and before it stores its cursor, it writes the next page's number to the file `announced`. The next run goes on from there, and erases the note with one sync before it tells of any page.

**A first fix failed.** It wrote the number before each `Page` event with no sync, and believed it within one boot. The checker's `all-lose-power` drops unsynced writes without a reboot, and phones then told of a page twice.
The boot's name was only a guess at whether the disk had lost anything, so it went.

**What is left.** After a kill or a power cut the run [skips as before](crash-skips-page-events.md). So it does if the stop finds the keeper waiting for the disk for over 10 s.

**Tests.** `after_a_stop_that_stored_no_cursor_the_app_hears_of_the_pages_that_came_meanwhile` and `after_a_crash_the_app_hears_of_no_page_twice_whatever_an_earlier_stop_noted`.
