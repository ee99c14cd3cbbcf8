# K8: a light reader with a queue said `CUT OFF` on a sound connection

**Found by** a model reviewing bundles.

**How it showed.** After twelve alerts at once, the phone told its member to check her connection.

**Cause.** One time stood both for the newest page reached and for the page up to which nothing is missing.

**Fix.** `CUT OFF` goes by the first. While only the second is late, the status says `WAITING` and exits 3, and no `Current` is given: calling that phone current would be false too.

**Cost.** `Status::overflowed` can now end without a whole read.

**Test.** `a_light_reader_with_a_queue_is_waiting_and_not_cut_off`.
