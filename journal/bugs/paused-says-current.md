# A replica that resumed from a pause called its old head current

**Found** by a model testing the replicas. 0.4.0 has it too.

**How it showed.** After a pause of 8 s, `head` said `current` while 8 pages behind, for 0.1 to 1 s, in 6 pauses of 6.

**Cause.** A relay gave its replica a round's grace from when it noticed the trouble, however old that was. Nothing runs during a pause, so nothing had noticed. A sync that returned after seconds
did the same: the status after it was judged by the time before it.

**Fix.** A reader's question is also checked against the clock: the replica must have been current within 3 s and a round, which is as long as one that is cut off says so. A status is judged by the time after its flush.

**Test.** `a_replica_that_resumes_from_a_pause_is_not_current_until_it_has_caught_up`.
