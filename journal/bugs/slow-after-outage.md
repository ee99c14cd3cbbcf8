# K20: with a committee, alerts are tried seldom after a long outage (closed)

**Found by** the design of [timetables](../timetables.md), and shown on real processes by a model checking a record of requests.

**How it shows.** After eight hours, none of five alerts is saved within 30 s. Each has one try in four minutes until it is renewed.

**Cause.** Tries thin out with age, and nothing that the agent hears may bring one forward. The end of an outage is something that she hears:
a leader could stage one, and then read from the crowd that follows who was waiting.

**Why no fix keeps the committee's privacy.** An agent's real offers are either a function of her sends and the clock, or depend on what she hears. In the second case a leader chooses what she hears, which is how
twelve earlier breaks worked. In the first she offers the same after an outage as during it, since she does not know of its end. Then going within 30 s of any end takes a try in every 30 s of the whole stall, for every alert,
and those crowd the pages that she must not fill. With a try in every round, an hour's stall let 71% of alerts meet a full page where timetables let 0.7% ([measured there](../timetables.md)).
So a shorter longest wait can be bought, but only with that leak. Leaving out the time for which the agent was switched off would be safe, but would not help one that ran through the outage.

A rota has no timetables, so there what waited goes at once.

**Closed** when the committee was removed. `on_a_rota_what_waited_through_an_outage_goes_at_once` tests the same on a rota.
