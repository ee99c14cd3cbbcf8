# At a budget's floor, an agent saves nothing for over 45 s (open)

**Found by** [a run of `lantern check`](check-stops-waiting.md), whose limit was then made longer.

**How it shows.** An agent that has long letters queued when a budget begins can save nothing for over 45 s.

**Cause.** Nothing is claimed for that backlog, so it gets only her part of the floor. Claiming again would break the budget's argument.

**Not attempted.** There was no time for a fix.

**Test.** `an_agent_with_a_backlog_saves_something_every_45_s_after_a_budget_begins` is expected to fail. A first version showed nothing: its backlog had gone before the first noisy sum lowered the pace.
