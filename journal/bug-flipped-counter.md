# A flipped bit in the count of commits asks for a needless review

**Found** by a model that flipped bits in an agent's store. **It is open**, as `flipped-counter`.

**How it shows.** The agent says that it was restored, and sends nothing until the review is confirmed. Nothing is lost.

**Cause.** The count that [the witness](bug-copied-folder.md) follows is four bytes of SQLite's header, with no checksum. A flip that lowers it looks like an old copy.

**Fix.** None has been tried. A sealed copy of the count would cost every commit two more pages.

**Test.** `a_flipped_bit_in_the_count_of_commits_is_not_taken_for_an_old_copy` is expected to fail.
