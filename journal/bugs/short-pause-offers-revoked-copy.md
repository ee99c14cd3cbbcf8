# Open: after a short pause, a follower can offer a revoked desk's alert once more

**Found by** the model that fixed [the longer pause](woken-follower-sends-revoked.md), as what that fix leaves.

**How it shows.** An agent with an unsent copy is paused for under a minute, and the desk is revoked meanwhile. Its first offer can leave before it has read the new directory. Without the pause, the same copy would have gone before the revocation.

In seed 2306 of the one world, an agent that was paused for 8 s also sent an alert that had expired meanwhile. That may have the same cause, and has not been traced.

**Cause.** Copies are kept from the sender only while there is no fresh receipt, and a receipt stays fresh for a minute. A pause, unlike a sleep, stops none of the machine's clocks.

**Untried cure.** The links see any gap of over 10 s in the clock. They could then refuse a plan that was made before it, and the worker could withhold copies until a receipt comes for a round after the gap. Receipts that waited in the socket must not count.

**Test.** `an_agent_that_was_paused_offers_no_copy_until_it_knows_whether_the_desk_is_revoked`, which is expected to fail.
