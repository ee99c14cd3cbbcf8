# `lantern check` fails promise 5 when a backlog meets a budget's floor

**Found by** a model running the last check, with two scenarios at a time on two cores. Seed 813946386 with a committee left 949 of 60,143 notifications pending, and seed 429138993 with `--lossy` 398 of 99,616.
All were shown. In the agents' stores, 24 of those 25 alerts had ended as saved, and the other stood at 74 of 79.

**Cause.** In all three clusters the fault `new-budget` had turned a budget on, and the pace was at its floor. An agent then saved nothing for 45 s, after which [the checker stops asking](bug-shown-never-saved.md).
With a committee that is `slow-after-outage`. On a rota it is the budget's slow turns. The seeds were not repeated with more cores.

**Options.**

| Option | Verdict |
| --- | --- |
| Have an agent claim again for its backlog when a budget begins or it restarts | It breaks the budget's argument, in which a unit leaves the agent once |
| Wait longer whenever a budget is on | At the floor the pages carry a twelfth or less of the full pace, so the limit would be ten minutes, and would pass a shard that stalls |
| Measure the wait in what was published | Taken |

Promise 5 sets no time, and the 45 s stood for "the agent had its turns and used none". The checker now excuses, for each page under a budget, the time that the full pace would not have needed for it,
and for at most the floor's gap between pages. It takes the least of all buckets. Without a budget, at the full pace, or while any bucket has no pages, the limit is 45 s as before.

**A second reader** found it as strict without a budget, and more patient with one: up to twelve times 45 s at the floor. It still requires that everything is saved.
It no longer fails a pace that is wrongly stuck at the floor while the backlog drains, which the old limit did only when an alert was long enough.
`a_surge_lifts_every_shard_and_is_counted_once_although_a_relay_on_duty_dies` tests that on real processes.

**Test.** `only_what_a_budget_kept_from_every_bucket_is_excused`.
