# Open: a page that a liar sends in two terms waits for an election

**Found by** a model that read the tests' history. [Locks](../locks.md) brought it, and commits ad6f8d5d and e64e29f1 gave the test 8 s more in place of 400 ms.

**How it shows.** A lying leader of six gives some followers a page in one term, and the rest the same page in the next. It is certified only after an election, which took 1.6 and 5.8 s in the two seeds. Nothing is lost.

**Cause.** A lock needs a quorum's backing in one term, and neither term has one.

**Why it stays.** Counting backings across terms is not safe as it stands, since a replica may back another page in a later term. The same liar can also cost 10 s by publishing nothing. No fix was tried.

**Tests.** The expected failure `followers_that_were_told_one_page_in_different_terms_certify_it_in_400_ms`. The test that allows the election stays.
