# A knock from a fast clock held a replica's reserved place

**Found by** a model testing the fix for [copied knocks](copied-knock.md).

**How it showed.** A knock was recorded while a replica's clock was an hour fast, and repeated after the clock was mended. That replica did not link to a full relay in 25 s.

**Cause.** `Doorsteps::take` gave the place to the latest date, however far ahead.

**Fix.** A partner has two places: one for its latest date, and one for the last knock that the front heard for the first time. The front's clock plays no part. A first fix ranked dates over 10 s ahead last, which let a recording outrank a partner whose clock was still fast.

**Open.** A front remembers 4,096 knocks of each partner, until it restarts. So after a partner's clock is set back, each recording that the front does not remember can end one dial, and more than 4,096 can be used in turn without end.
A knock that also signs a recent page's hash would let a front refuse old recordings whatever their dates. That was not tried. `nor_do_more_recorded_knocks_than_a_front_remembers` is expected to fail.

**Tests.** `nor_does_one_from_when_the_partners_clock_was_fast` and `nor_does_any_whatever_its_clock_has_done_since`.
