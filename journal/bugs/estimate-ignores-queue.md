# N86, second part: on a rota an estimate left out her earlier alerts

**Found** by a model testing the rota as the default. Behind 60 alerts, `expected_ms` said 1 s all the way, and the alert took 30 s.

**Cause.** With a committee the timetables put an alert behind her others. A rota has none, and counted only the alert's own columns, once. The preview had a count of its own, with no queue, no cohorts and three merged records to a column.

**Fix.** Each bucket adds up the columns that go first, by rank and then by age, as the table packs them (`queue/outlook.rs`). The preview uses that, and the needs that the alert would be booked for.
Those now count the filled fields, and what [wide turns](long-text-goes-twice.md) have sent again. The alert above is now said to take 30 s.

**Cost.** A preview sorts its recipients into buckets and cohorts, as sending does. With a committee, a merged alert is booked for the columns that it takes, where it had one for three people.
An alert that waits unpacked counts as a whole column at least, so behind 20 very short ones the estimate was twice the wait.
Under a budget both estimates still take the lanes between hers to go at the resting pace, and were four to ten times the wait at ε = 1.

**Tests.** `worker/tests/turns.rs` holds both estimates to the rounds that are played, also behind the notices of 400 newcomers.
