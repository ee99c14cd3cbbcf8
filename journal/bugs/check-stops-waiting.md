# `lantern check` fails promise 5 when a backlog meets a budget's floor

**Found by** a model running the last check, with two scenarios at a time on two cores. Seed 813946386 with a committee left 949 of 60,143 notifications pending, and seed 429138993 with `--lossy` 398 of 99,616.
All were shown. In the agents' stores, 24 of those 25 alerts had ended as saved, and the other stood at 74 of 79.

**Cause.** In all three clusters the fault `new-budget` had turned a budget on, and the pace was at its floor. An agent then saved nothing for 45 s, after which [the checker stops asking](shown-never-saved.md).
With a committee that is `slow-after-outage`. On a rota it is the budget's slow turns. The seeds were not repeated with more cores.

**Options.**

| Option | Verdict |
| --- | --- |
| Have an agent claim again for its backlog when a budget begins or it restarts | It breaks the budget's argument, in which a unit leaves the agent once |
| Wait longer whenever a budget is on | At the floor the pages carry a twelfth or less of the full pace, so the limit would be ten minutes, and would pass a shard that stalls |
| Measure the wait in what was published | Taken first, and replaced. A second reader found it more patient than before, up to twelve times 45 s at the floor |
| A deadline from the floor, her lanes and her waiting alerts | Taken |

Promise 5 sets no time, and the 45 s stood for "the agent had its turns and used none". A budget promises work without a claim only the organizer's part of the floor.
With a third of four columns every 6 s, a text of 1,500 bytes to 40 members of a bucket needs 60 s before anyone is saved. So the old limit failed a system that kept its word.

The limit is now 45 s, or the floor's time for her longest waiting alert in its fullest bucket, plus one page, if that is more. Nothing that the cluster publishes or withholds moves it.
`new-budget`, and `new-budget,kill-agents`, held every promise under it, once each. The seeds above were not run again, and nobody else has checked this limit.

That was still looser than 45 s, since one long list excused everything. So the 45 s hold again while an alert to one person waits, and at all times for saving a column of some alert.

It does not fail a pace that is wrongly stuck at the floor, which the old limit did only when an alert was long enough.
`a_surge_lifts_every_shard_and_is_counted_once_although_a_relay_on_duty_dies` tests that on real processes.

**Since then** the longer limit has been taken out, and [the product changed](stall-at-the-floor.md).
