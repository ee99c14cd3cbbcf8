# Open: a restored agent passes on what she had cancelled

**How it shows.** She cancels her copy of a desk's alert, and then restores an earlier backup. The agent reads the alert again, and passes it on once she confirms the review.

**Why it is open.** The backup cannot know of the cancel. The review tells her to drop such an alert.

**Test.** `a_copy_that_she_cancelled_after_the_backup_stays_cancelled`, which is expected to fail.
