# N6, N60: the administrator's clock closed true pages, or put a revocation off for hours

**Found by** a model testing the operator's tools.

**How it showed.** With one relay of three dead and her clock a minute slow, `rebalance` closed old versions from a round that had passed, and phones refused that minute's pages for good. With it five hours ahead, a revocation "in 11 s" took five hours.

**Cause.** The relays' clocks counted only if three answered, and only past 5 s. Closing trusted the round that came of that.

**Fix.** The time is always the median of the relays that answer. Between two in the middle, the newest committed round decides. Whatever the time, a version closes older ones only if it takes effect after that round.
Offline, a revocation takes effect as it arrives, so no clock times it. `publish` prints when each version really takes effect.

**Cost.** If only one relay answers, its clock is believed. The command prints any difference of over 5 s. Other changes that are signed offline still go by her clock.

**Tests.** `retiring_a_dead_relay_by_a_slow_clock_closes_no_true_page`, `a_fast_clock_delays_no_revocation_online_or_offline`. The seeded life has wrong clocks: with the old rule 19 of 60 lives break.
