# A running phone never said UNREADABLE

**Found by** a model testing the phone. Clocks were three days ahead, and the phone erased today's key. After the repair its run said "Up to date.", while `member status` had the warning.

**Cause.** There was no event for it. The command looked at the status only at a run's first verdict, which came before the repair.

**Fix.** `Event::Unreadable` comes with the first recent page at which an organizer has that standing, in each run.

**Cost.** Apps have one more event to match.

**Again.** A model testing the fix saw `run --once --json` say it in only 13 of 40 runs, since the others found no new page. The check, and that for `Revoked`, now also runs when the reader is level.

**Tests.** `a_phone_that_erased_todays_key_says_so` and `a_run_that_finds_no_new_page_still_says_unreadable`.
