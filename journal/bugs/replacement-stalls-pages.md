# N88: replacing a relay stopped pages for up to 36 s

**Found by** two models, testing the core and the administrator's tools.

**How it showed.** With two or three relays, `replace-relay` by the book gave no page until the leader's backlog was full.

**Cause.** The first page under the new version is judged by the old replicas, one of which has left, so it waits 2 s. Every later page was certain, and reset that timer.

**Fix.** A certain page resets the timer only if no earlier one waits. The gap is now 2.2 s, and the rule for signing is as it was.

**Test.** `pages_go_on_when_a_replaced_relay_is_cut_off_at_once` in `simulation/liveness.rs`.
