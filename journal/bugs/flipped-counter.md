# A flipped bit in the count of commits asked for a needless review

**Found** by a model that flipped bits in an agent's store.

**How it showed.** The agent said that it was restored, and sent nothing until the review was confirmed. Nothing was lost.

**Cause.** The count that [the witness](copied-folder.md) follows is four bytes of SQLite's header, with no checksum. A flip that lowered it looked like an old copy.

**Fix.** The count skips every value with an odd number of ones. An odd value that is one bit from the witness's is damage, and is put right. No old copy has one. A sealed copy of the count would have cost every commit two more pages.

**Cost.** An old copy is told apart for 2^29 commits, half as many as before. Two flips, or one just after a power cut, can still ask for a review.

**Tests.** `a_flipped_bit_in_the_count_of_commits_is_not_taken_for_an_old_copy`, which was expected to fail, and the one beside it.
