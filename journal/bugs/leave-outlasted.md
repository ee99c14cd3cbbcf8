# A leave can still be lost if every copy is (open)

**Found** by a model, while fixing [leave-lost-unnoticed](leave-lost-unnoticed.md).

**How it shows.** A member leaves, and her phone never runs again, so it repeats nothing. Her three copies then go before the agent reads them: it is off for 90 days, or for a week in which those drops fill, or the relays lose them, or it is restored from before the key that they are sealed to. She stays on the roster, and nobody is told.

**Why no drop can prevent it.** A drop has a bound, and may not learn whom a reply is for, so it cannot tell hers from junk. Once it is full it must either forget an unread reply or refuse a new one, and either may be a leave.
Keeping each until every agent has read it would let one organizer whose computer is off close the drop for all. A phone that never runs again can repeat nothing. So she is told, as she leaves, to carry the code if it has not come in a week.

**Left to try.** A relay could say that it no longer knows an agent's mark, so that the organizer hears that something may be missing. That cannot tell her who left.

**Test.** `a_reply_that_its_agent_has_not_fetched_outlasts_a_later_flood`, expected to fail.
