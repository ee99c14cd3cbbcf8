# A running phone never said UNREADABLE

**Found by** a model testing the phone. Clocks were three days ahead, and the phone erased today's key. After the repair its run said "Up to date.", while `member status` had the warning.

**Cause.** There was no event for it. The command looked at the status only at a run's first verdict, which came before the repair.

**Fix.** `Event::Unreadable` comes with the first recent page at which an organizer has that standing, in each run.

**Cost.** Apps have one more event to match.

**Test.** `a_phone_that_erased_todays_key_says_so`.
