# A correction that expired before it was passed on left the earlier text

**Found** by a model that reviewed passing on. The follower read a desk's correction after its expiry, or it expired in her outbox. Her members kept the text that the desk had withdrawn.

**Cause.** One time served both as what phones are told and as when the outbox gives up.

**Fix.** A correction goes for as long as an earlier text stands. It carries the desk's expiry, so phones mark the old text and show the new one as expired, as the desk's own members' do.

**Cost.** Someone who was still due the earlier copy gets the expired correction in its place.

**Test.** `an_alert_does_not_stand_once_the_desk_has_corrected_it_briefly`.
