# `lantern check` fails promise 5 when a backlog meets a budget's floor (open)

**Found by** a model running the last check, with two scenarios at a time on two cores. Seed 813946386 with a committee left 949 of 60,143 notifications pending, and seed 429138993 with `--lossy` 398 of 99,616.
All were shown. In the agents' stores, 24 of those 25 alerts had ended as saved, and the other stood at 74 of 79.

**Cause.** In all three clusters the fault `new-budget` had turned a budget on, and the pace was at its floor. An agent then saved nothing for 45 s, after which [the checker stops asking](bug-shown-never-saved.md).
With a committee that is `slow-after-outage`. On a rota it is the budget's slow turns. The seeds were not repeated with more cores.

**Fix.** None was tried, and the checker's limit is unchanged.

**Test.** None of its own, since it takes a whole run.
