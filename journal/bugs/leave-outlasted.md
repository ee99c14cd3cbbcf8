# A leave can still be lost if every copy is (open)

**Found** by a model, while fixing [leave-lost-unnoticed](leave-lost-unnoticed.md).

**How it shows.** A member leaves, and her phone never runs again, so it repeats nothing. Her three copies then go before the agent reads them: it is off for 90 days, or for a week in which those drops fill, or the relays lose them, or it is restored from before the key that they are sealed to. She stays on the roster, and nobody is told.

**Why it is open.** A drop has a bound, and may not learn whom a reply is for. So it cannot keep each one until its agent has it. Refusing new replies instead would let one flood close it for good.

**Left to try.** A relay could say that it no longer knows an agent's mark, so that the organizer hears that something may be missing. That cannot tell her who left.

**Test.** `a_reply_that_its_agent_has_not_fetched_outlasts_a_later_flood`, expected to fail.
