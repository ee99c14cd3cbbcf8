# After a short sleep the status said that the relays refuse her offers

**Found by** a model testing the operator's tools, 4 times of 4.

**How it showed.** On a rota, an agent was paused for 7 to 25 s. For 4 to 6 s afterwards the status said `offers_refused` and that nothing was going out, while an alert was saved.

**Cause.** On waking she answers every invite that is within the 10 s by which her clock may be wrong. Those offers are all late, and three refusals are a run.

**Fix.** In the status, a shard's offers that are less than half a round apart count as one. What she offers has not changed.

**Left as it is.** The late offers can still bring a passing `thin_link` warning. She then really does use fewer lanes. In one of six pauses the status also said `stalled_shards` for 0.2 s.

**Test.** `offers_that_she_makes_together_on_waking_are_no_run_of_refusals`. On real processes, none of six pauses of 3 to 50 s now gives `offers_refused`.
