# Leaders handed over again and again to a replica that could not be elected

**Found by** a model testing a rota on real processes. Five of six replicas each lacked some agent. The sixth had them all, and reached only two peers. The shard made 16 pages in 92 rounds, with gaps of up to 50 s.

**Cause.** The sixth alone looked fit. Each handover raised the term, unseated the leader and elected nobody, and each term with no page doubled the wait for the next election.

**Fix.** A replica that is in touch with no majority reports itself as reluctant. It also ignores a handover, since a leader that must go tries reluctant peers too.

**Cost.** The leader refuses rounds for up to 0.7 s while such a handover goes unanswered. A replica of 0.4.0 still takes it.

**Test.** `leaders_that_lack_an_agent_do_not_give_way_to_one_that_cannot_lead` asks for 170 pages in 180 rounds. Without the fix its eight seeds made 39 to 127. The case on real processes now makes 94 pages in 95 rounds.
