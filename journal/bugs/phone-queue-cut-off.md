# K8: a light reader with a queue said `CUT OFF` on a sound connection

**Found by** a model reviewing bundles.

**How it showed.** After twelve alerts at once, the phone told its member to check her connection.

**Cause.** One time stood both for the newest page reached and for the page up to which nothing is missing.

**Fix.** `CUT OFF` goes by the first. While only the second is late, a run says neither `CutOff` nor `Current`, and `status` says `FETCHING` and exits 3: calling that phone current would be false too. A first try cleared `Status::cut_off` meanwhile, and the load test caught it: programs take that to mean that nothing recent is missing. It stays set, and `has_queue` says why.

**Cost.** One more field in the status.

**Test.** `a_light_reader_with_a_queue_says_so_and_raises_no_alarm`.

## A run said nothing

That left a run which had said `Current` silent through a burst, and `status` current for 14 s after a save. Both now say `FETCHING` by the time that an alert is 10 s old, and the run then says `Current` again.
It is one more event, and an alert that takes just under 10 s can cause it. The test is `a_light_reader_says_that_alerts_are_waiting_by_the_time_that_one_is_late`.
