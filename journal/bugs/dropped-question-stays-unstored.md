# Open: a question that the disk had no time for is never stored

**Found by** the model that measured [encrypted backlogs](../encrypted-backlogs.md).

**How it shows.** While its processor was full, a relay did not keep a question, probably because its writer had fallen behind. Such a phone must upload again after a restart, when relays have least time for it. A relay with under 2 GiB free keeps none.
In [another benchmark](../a-fronts-time.md), of 83,000 questions, a connection was reset while phones subscribed. The relay was within 500 of its limit on connections, but the cause was not found.

**Cause.** The writer's queue is bounded, and drops what does not fit. The partner is not told, and never offers that question again.

**Untried cure.** Have the store say that it dropped a question, and offer it again from memory once the queue has room.

**Test.** `a_question_that_the_disk_had_no_time_for_is_stored_later`, which is expected to fail. The reset has none.
