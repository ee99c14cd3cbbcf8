# A backlog that began at an earlier pace never came

**Found by** a model testing the phone.

**How it showed.** After a return to the whole pace, a phone with an older invitation, or a fast clock, never got past its first page.

**Cause.** The phone guessed from its own clock that all its backlog was at the whole pace. When a light page came, it blamed the relay and kept its guess.

**Fix.** Such a page, from a feed or a pull, corrects the guess.

**Cost.** None.

**Tests.** `a_backlog_that_begins_at_an_earlier_pace_than_the_phones_clock_says_is_read`.
