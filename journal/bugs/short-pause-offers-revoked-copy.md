# After a pause, an agent offered what had expired or been revoked meanwhile

**Found by** seed 2306 of the one world, and by the model that fixed [the longer pause](woken-follower-sends-revoked.md).

**How it showed.** An agent was paused for 8 s with a signed alert unsent. The alert expired meanwhile, and went in the first offer after the pause. So could a follower's copy of an alert whose desk had been revoked.
On real processes an expired alert went after 4 of 36 pauses of 7 to 10 s, and with the fix after none of 24. Ten real followers did not show the revoked copy, even before the fix.

**Cause.** Only the worker takes an alert out of the plans, and the links take a plan without waiting for it. After a pause, an invite may be due at once, and the links run first. The same race let a machine that was resumed from a snapshot offer bytes that it had offered in its other life.

| Option | Why, or why not |
| --- | --- |
| A plan is good only for the round that it was made for | Our first guess. A worker that gets no processor would lose every turn on a rota, even for alerts that never expire. Two tests forbid that |
| The links refuse plans after a gap in their clock, and copies wait for a later receipt | It needs a guess at the gap, and misses a worker that is stalled while the links run. Not built |
| Each column has its own expiry | Exact, but the writer would have to know a deadline that is not the one in the text. Not built |
| The worker says what its plans allow for | Chosen |

**Fix.** The handoff holds the first expiry, the last directory whose revocations were acted on, and the sender's last reading of the clock. The links offer cover if the expiry or a newer directory is over a round old, or if the clock has jumped since that reading. An invite names its directory, so the links cannot answer one without knowing of the revocation.

**Cost.** An offer can be lost after a pause. A worker that stalls for a whole round past one alert's expiry holds up the others until it runs. An offer that leaves within a round of an expiry can still have the alert.

**Tests.** `an_alert_that_expires_during_a_pause_is_not_offered_after_it`, `an_agent_that_was_paused_offers_no_copy_of_a_desk_that_was_revoked_meanwhile`, `a_resumed_machine_offers_nothing_that_it_had_signed_even_before_its_worker_runs` and `stale_plans_give_way_to_cover_of_the_same_size_at_the_same_time`.
The second replaces an expected failure that had no revocation in it, and demanded that any pause hold copies back.
