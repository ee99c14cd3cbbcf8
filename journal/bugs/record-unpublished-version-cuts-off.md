# A version that was signed and not published cut phones off

**Found by** a model that checked clients' records against the promises.

**How it showed.** An organizer was added, and the change was not published by its time. A member joined from the folder that had it. With encrypted or light reads she got no alert until it was published.

**Cause.** Until a run has seen a page, only the clock says which layout is in force. Every front answered that it could not open a sharing under that layout, which the phone took for a stale key.

**Fix.** A front's keys come with the latest version that it has. If that is earlier than the one which it could not open, the phone follows under it, as after any other hint. A liar gains nothing, since it could already name another version.
A page of the backlog is no longer taken to name a later version than a page after it.

**Cost.** One more question.

**Test.** `a_phone_that_holds_a_layout_which_is_not_published_reads_on_under_the_old_one`, for both ways of reading.
