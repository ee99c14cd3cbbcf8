# After an outage every phone asked four replicas directly

**Found by** a model testing crowds of phones.

**How it showed.** Three of six relays came back after 40 s. Phones then showed their addresses to four replicas, took four places each and filled the fronts.

**Cause.** The replicas that had stayed up were barred as fronts for lacking partners, and those that came back still counted as failed. With no front left, a phone asks directly.

**Fix.** A replica that answers after being out of reach does not count as failed while its first keys last. So it is tried as a front first. The fronts that lacked it are no longer barred, either. Without that, a 110 s outage sent all phones to the three that came back, and a tenth found no room.

**Test.** `replicas_that_return_from_an_outage_are_not_asked_directly` and `replicas_that_stayed_up_through_an_outage_are_fronts_again_when_it_ends`. A first attempt forgave the replica only until its first sharing began, and the phone then asked directly beside that sharing.
