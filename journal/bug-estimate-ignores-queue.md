# On a rota an estimate leaves out her earlier alerts

**Found** by a model testing the rota as the default. **It is open.**

**How it shows.** Behind 60 alerts, `expected_ms` said 1 s for what took 30.

**Cause.** `outlook` in the sender's queue counts only the alert's own columns, and a rota has no bookings to stand for the rest.

**Fix.** None has been tried.

**Test.** `on_a_rota_an_estimate_counts_her_earlier_alerts` is expected to fail.
