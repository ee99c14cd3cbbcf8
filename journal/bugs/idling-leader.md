# Open: a leader that is slow on purpose keeps its shard

**Found by** a model reviewing the round. A leader that runs one round in four is reported by agents, and never replaced. The same holds for one that [drops an organizer's columns](rota-dropped-columns.md).

**Cause.** Replicas pass a leader over only after 4½ rounds in a row without a page.

**Untried.** They could count its share of pages, or take turns to lead.

**Test.** The expected failure `a_leader_that_runs_one_round_in_four_is_replaced`.
