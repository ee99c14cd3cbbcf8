# T4: the replica's simulation had been loosened

**Found by** a model that read the history of the tests.

**What had changed.** A schedule whose first replica was passed over played 600 s more before it had to be whole, and four tests ran with the product's rules switched off.

| Test | Now |
| --- | --- |
| Every schedule | Must be whole in 60 s. Only if its first replica was passed over may another lead. One of the 64 usual schedules, at least, needed that before the changes to elections. None does now, and a test holds them to it |
| Pages that hide a directory | Passes with the rules on. It also runs with them off, for the defence behind them |
| Going back to a directory with no attestation | The same. The lie no longer enters the log, so the liar's next entry goes in its place |
| Four trips to a page | Passes with the rules on. Rounds go on for the first 3 s of its wait, since a leader that idles for 5 s is rightly replaced |
| A leader that hears late of a directory | Passes with the rules on, since [a fix](bug-late-directory.md) |

**Still open.** A first replica that was passed over waits ten minutes, while another leads. Trying it again after 30 s would meet the old limit, and would cost
members another stall of 9 s whenever it is still unable. We kept the wait, and `a_first_replica_that_was_passed_over_leads_within_a_minute_…` is expected to fail.
A shorter trial does not help. Nothing shows that a leader can publish but letting it lead, which takes about three rounds, and `every_replica_gets_its_turn_…` allows two to be lost in the same minute.
No promise depends on who leads.
