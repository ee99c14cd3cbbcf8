# New: after a change of leader, a healthy rota was called stalled

**Found** as a lead by a model testing the rota, and shown in the simulation.

**Cause.** A new leader takes up the turns where they would be if every round had run and every organizer were linked. So an organizer whose turn was next can wait
another whole cycle, and the agent allowed one cycle between offers.

**Fix.** It allows two. To have the turns follow from the round alone would starve the same lanes whenever every second round is skipped.

**Cost.** A leader that never invites her is reported after two cycles. A dead shard is still reported in 10 s.

**Test.** `a_change_of_leader_that_puts_off_her_turn_is_no_stall`.
