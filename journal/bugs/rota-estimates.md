# N86: on a rota a preview said 8 s for what took 90

**Found** by a model testing the rota, with 30 idle organizers and a text of 1,200 bytes.

**Cause.** `estimated_ms` and `expected_ms` counted a turn in every round.

**Fix.** Both count a whole cycle for each turn that the alert needs. That is an upper estimate: she does not know where the rota stands, and
organizers who are off take no turn.

**Test.** `rota::turns::estimates_count_the_turns`.
