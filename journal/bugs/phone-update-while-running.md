# N103: `member update` did nothing for a running phone

**Found by** a model testing the phone.

**How it showed.** The phone dialled only the old addresses until it was restarted.

**Cause.** The reader took its copy of the directory at the start.

**Fix.** The keeper offers it each newer version. The reader hangs up, takes them as if it had fetched them, repairs included, and draws a new order.

**Cost.** None.

**Test.** `a_running_phone_follows_directories_that_came_by_hand` covers the reader. The way there from another handle was checked on real processes only.
