# One failed write brought a review at the agent's next start

**Found by** a model testing the core under load, with disks that filled for a moment.

**Cause.** A witness that misses a commit is deleted, or it would vouch for an old copy. The agent then went on writing to the deleted file, so its next start took the store for a copy and held all alerts.

**Fix.** The next commit makes the file again, at the cost of two syncs. A start before any further commit still needs the review.

**Test.** `a_witness_that_missed_a_commit_is_made_again_at_the_next`.
