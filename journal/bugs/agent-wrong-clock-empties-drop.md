# A wrong clock emptied a relay's drop

**Found** by a model testing the agent of 0.6.0.

**How it showed.** A member left while the agent was off. Her three relays restarted with their clocks a month behind, and then with the right time. She stayed enrolled.

**Cause.** The drop erased each file whose day was over a week from the wall clock's, in either direction.

**Fix.** The drop no longer reads the wall clock. It counts the hours in which it is in use by the steady clock, and begins a file every 24. A reply's age is the number of files after its own, so names that a wrong clock gave in 0.6.0 do no harm.

**Rejected.** Erasing only past days cures a slow clock, but not a fast one. The time of certified pages comes from relays' clocks too.

**Cost.** A restart forgets up to an hour, so a relay that never runs for an hour never ages its drop. A full drop stays full for a week of running, however long the relay was off. 0.6.0 erases files that were numbered in the new way.

**Test.** `neither_files_named_by_wrong_clocks_nor_a_long_pause_age_a_reply`.
