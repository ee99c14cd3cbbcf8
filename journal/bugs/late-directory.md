# T4: a leader that heard late of a directory lost rounds, with two replicas down

**Found by** running a test with the product's rules on, which had been run with one off.

**Cause.** Its peers hold their signatures back from pages that hide a directory. The leader saw no page, blamed itself and handed over. It could then take none of its successor's entries, and a bare majority needs it.

**Fix.** A leader does not count the time in which its committed rounds wait for signatures that need every replica in touch. Once it has the directory it counts again, since another could then make the round that releases them.
Asking also that all its entries be committed failed: one is in flight for a fifth of the time, and that added up.

**Cost.** None found. Up to 16 rounds wait in the log, and pings bring a directory within 2 s.

**Test.** `a_leader_that_hears_late_of_a_directory_loses_no_round_with_two_replicas_down`, for five and six. It takes the place of two weaker tests of the same run.
