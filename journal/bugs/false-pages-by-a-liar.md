# Open: a lying leader adds four pages of a false time

**Found by** a model that read the tests' history. The fix for [replica-missed-false-time](replica-missed-false-time.md), in commit 48fced0a, brought it, and the threat model gained a sentence in place of a known issue.

**How it shows.** Clocks were ahead and have been mended. A lying leader gets four more pages of the false time certified, and four more each time its followers restart.

**Cause.** Followers take the few rounds that may have been under way after a certified page of the false time. They cannot tell them from rounds that the leader has made since.

**Why it stays.** Refusing them stops a shard until the false time, whenever a power cut has left one of those rounds on few disks. Keeping the proof on disk would end the four more at each restart, and is untried.

**Tests.** The expected failure `a_liar_adds_no_page_to_those_of_clocks_that_were_ahead`. A passing test still holds the limit of four.
