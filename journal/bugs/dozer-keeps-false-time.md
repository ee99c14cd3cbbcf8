# After a repair a dozing phone kept the time of the void pages

**Found by** a model checking its record of requests against the promises.

**How it showed.** The relays' clocks were an hour ahead for 25 s, and the shard was repaired. A dozing phone then announced live alerts as expired, and said `CUT OFF`, until its next run. 3 of 3 runs.

**Cause.** The reader had taken its own clock to be an hour slow, and kept that through the repair. Other readers unlearn it when a page seems late, but a dozer hangs up first.
The keeper kept the time too, so an alert that came before the next word on it was judged by the false one.

**Fix.** At a repair the reader learns the time as a new run does. The keeper drops a time that is ahead of the phone's clock, until it is told again.

**Test.** `a_dozing_phone_drops_the_time_that_void_pages_told_it`.
