# K12: a slow or stopped clock made a phone miss alerts

**Found by** the models that built the phone, and for the third case a model testing the clients.

**How it showed.** A relay that lagged by as much as the clock was slow passed for current. A new phone started past saved alerts if both its clocks had stood still, or if it was restarted and its invitation came from a fast clock.

**Cause.** Two wrong things that agree were taken to be right, and one clock was taken for a bound.

**Fix.** The first run after a restart asks a majority, and so does any whose clock is known to be slow. A new phone goes back further by as much as its clock is slow, and after a restart to the earlier of its keys' first day and its own time of joining.
Asking in every run was rejected, since phones that return in a crowd are short of handshakes. If no majority answers, the phone goes on with the relay that it has.

**Cost.** Up to three more handshakes once for each restart, and 1.5 s for each of those replicas that is silent. A new phone with a slow clock reads up to two more days of pages.
[phone-slow-proxy.md](phone-slow-proxy.md) has what that did behind a proxy and in a crowd.

**Test.** Three in `simulation::clocks`: `nor_does_one_that_is_slow_by_just_as_much_as_they_lag`, `a_phone_whose_clocks_both_stood_still_…` and `…_does_not_trust_keys_from_a_fast_clock`. One older test demanded that a phone a day slow start late, and now demands the opposite.
