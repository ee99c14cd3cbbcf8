# A follower that woke up sent a revoked desk's alert

**Found** by a model that tested the agent. An agent was paused for 70 s with a copy unsent, and the desk was revoked meanwhile. Twice in about 80 tries the copy went.

**Cause.** Copies were stopped only once a fresh receipt had come, and the offer that earns that receipt could carry them. A start had the same gap.

**Fix.** With no fresh receipt, copies are kept from the sender. They are queued again once revoked ones have been stopped. A new directory is acted on at once, and not at the next look. [A shorter pause](short-pause-offers-revoked-copy.md) was mended later.

**Cost.** After a start or a sleep, unsent copies wait for one receipt.

**Test.** `an_agent_that_wakes_or_starts_offers_no_copy_until_it_knows_whether_the_desk_is_revoked`.
