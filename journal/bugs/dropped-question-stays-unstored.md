# A question that the disk had no time for was never stored

**Found by** the model that measured [encrypted backlogs](../encrypted-backlogs.md).

**How it showed.** While its writer was behind, a relay did not keep the questions that came. In one run of a benchmark, 0.8.0 kept 15,400 of 41,700. Those phones had to upload again after a restart, when relays have least time for it.

**Cause.** The writer's queue was bounded at 128 MiB, and dropped what did not fit. Nothing offered such a question again.

**Fix.** Past that limit a question waits without its bytes. When its turn comes, the writer makes them again from the decoded question, if its subscription is still open. Up to 250,000 may wait.
Only the tests show this. The benchmark then kept all, but so had a run without the fix, whose disk was less busy.

**Cost.** The writer encodes and hashes each such question. A relay with under 2 GiB free still keeps none, by design.

**Tests.** `a_question_that_the_disk_had_no_time_for_is_stored_later` and `a_question_that_the_disk_had_no_time_for_can_be_stored_while_it_is_open`.
