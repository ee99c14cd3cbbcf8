# N39: a phone that was cut off under a slow clock was never told

**Found by** models testing the send path, the whole system and the phone.

**How it showed.** The phone said "enrolled" for good.

**Cause.** A phone takes only a later notice than its last, and notices were stamped by the wall clock.

**Fix.** A notice waits for [certified time](../certified-time.md), which has the receipt as its floor, and is stamped later than the one before. That stamp is stored.

**Cost.** After a start, notices wait for the first receipt. `an_alert_waits_behind_few_of_a_great_many_notices` therefore plays a round first.

**Test.** `worker/tests/clocks.rs`: `the_stamps_of_notices_only_rise`.
