# T4: the replica's simulation had been loosened

**Found by** a model that read the history of the tests.

**What had changed.** A schedule whose first replica was passed over played 600 s more before it had to be whole, and four tests ran with the product's rules switched off.

| Test | Now |
| --- | --- |
| Every schedule | Must be whole in 60 s. Only if its first replica was passed over may another lead. One of the 64 usual schedules, at least, needed that before the changes to elections. None does now, and a test holds them to it |
| Pages that hide a directory | Passes with the rules on. It also runs with them off, for the defence behind them |
| Going back to a directory with no attestation | The same. The lie no longer enters the log, so the liar's next entry goes in its place |
| Four trips to a page | Passes with the rules on. Rounds go on for the first 3 s of its wait, since a leader that idles for 5 s is rightly replaced |
| A leader that hears late of a directory | Passes with the rules on, since [a fix](late-directory.md) |

## `first-replica-waits`

A first replica that was passed over waits ten minutes, while another leads. No promise depends on who leads. Nothing shows that it can publish but letting it lead, so to have it back within a minute
it must be tried every minute. Two attempts did that, and both were undone:

| Passed over for | Rounds lost of 2,400, while it stays unable | `every_replica_gets_its_turn_…` |
| --- | --- | --- |
| Ten minutes, as now | 9 | Passes |
| 50 s | 190 | Fails |
| 50 s, and then given only 1¼ rounds to publish | 23 | Fails: it hands on to a replica that is unable too |

Both made `a_first_replica_that_was_passed_over_leads_within_a_minute_…` pass. The second could be taught to hand back, but it has two more faults. With syncs of 300 ms the first replica failed every trial.
And the ten minutes are also what keeps a liar that was passed over from unseating leaders: beside one, 562 of 600 rounds made a page, and with the second attempt 93. That is worse than the bug.

**Fixed** by a third attempt. The first replica gets one trial in twenty minutes, after about 45 s of pages. It passes by proposing a round, so slow syncs do not fail it, and otherwise hands back to the leader before. While it stays unable that costs one page.
Peers let it back only once it reports itself willing, and [terms have their own limits](../pledges-and-terms.md) now. After a failed trial it waits ten minutes, so `settle` still lets another lead.
