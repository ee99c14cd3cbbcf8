# A stuck leader did not hand over to one that it had passed over

**Found by** a model testing [the fix for stars](star-majority.md), in 2 runs of 2. Of five, the leader reached only two followers. One reached nobody else. The other was in a connected majority, but had failed as leader under an earlier cut. No page came for 130 s, and nothing was lost.

**Cause.** For ten minutes a leader never asked a replica that it had passed over, on the guess that a majority would ignore that candidate. Here the majority had not seen it fail.

**Fix.** A leader that has failed twice in a row, so that nobody took its first offers, asks those too. Votes and signatures follow the same rules as before.

| Simulated shards with under 8 pages in 90 s | Before | After |
| --- | --- | --- |
| The two cuts above, 20 seeds | 20 | 0 |
| Five random cuts of that shape, among five or six, 120 seeds | 34 | 0 |

**Cost,** by reading. If a majority does ignore the candidate, it rejoins only at the next election.

**Test.** `a_stuck_leader_gives_way_to_one_that_it_passed_over_earlier`.
