# A returning phone said that a correction's original was missing, and then showed it

**Found by** a model testing the clients.

**How it showed.** A phone was off while an alert and, 150 s later, its correction went. It printed the correction as `[ORIGINAL MISSING]`, "about no other alert here", and then the original. That was so on 3 of 3 phones.

**Cause.** A backlog is read newest first, and the mark went by the inbox of the moment.

**Fix.** An entry says whether pages before it are still to be read, in `original_may_follow`. The mark is then `[ORIGINAL MAY FOLLOW]`. `lacks_original` is set as before, so an app that knows only that still warns.

**Set aside.** Holding the correction until those pages are read would make it miss the 10 s.

**Cost.** One more field in entries, in the JSON and in the bindings.

**Test.** `a_correction_says_that_its_original_may_follow_only_while_earlier_pages_are_unread`, with whole and light reads.
