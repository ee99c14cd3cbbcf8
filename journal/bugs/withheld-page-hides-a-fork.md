# A liar that withholds one page can hide its fork (open)

**Found by** a model that traced [a test which failed now and then](../tests-that-failed-now-and-then.md#the-repair-of-a-fork-a-fault-of-the-product).

**How it shows.** After a fork, the liar leads the longer branch. It shows the other replicas its newest page, but not the one after their last. They take its log in 6 simulated runs of 8, and a repair may then name nobody.

**Cause.** A replica asks for the page that would prove the fork, but does not wait for it.

**What is left to try.** A replica could take no log until it has seen that page, or has asked every peer in vain. That delays each catch-up whose page is missing. It has not been built.

**Test.** `it_keeps_its_branch_though_the_liar_withholds_that_page` is expected to fail.
