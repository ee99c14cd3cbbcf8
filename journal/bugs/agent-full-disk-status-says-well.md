# The status said nothing of a full disk

**Found by** a model testing the agent.

**How it showed.** An idle agent's disk filled. Alerts were refused and nobody could join or leave, while `org status` exited with 0.

**Cause.** The status knew only of failures of the worker's own writes, and an idle worker makes none.

**Fix.** The store remembers a failed write until the next commit, and the status gives it as a problem. Meanwhile the worker tries an empty commit each second, so that the problem ends by itself.

**Test.** `the_status_tells_of_a_refused_write_until_the_disk_takes_one`.

**Cost.** Those tries. A full disk on which nothing has been refused yet is not reported.
