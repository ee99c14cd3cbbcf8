# An agent refused a leader that had once lost her offers

**Found by** a model testing the core.

**How it shows.** Her link is slow for a few turns, so the first replica leaves her offers out. It restarts as her link recovers, and then takes the lead back. She refused ten of its invites, and an urgent alert took 102 s where the control took 4.

**Cause.** `Turns::passes_over` in `crates/sending`. A relay's count of dropped offers is cleared only by a published one, which she no longer makes. The stand-in counts as a rival for two cycles after its last invite.

**Fix.** A replica that is passed over gets a trial: the smallest offer, of cover alone. If that is published, its count is cleared. A trial gives way to any other replica's invite for its round, does not count as her answer, and is not reported if it is lost.
So a replica that does not lead still takes nothing from her.

| Option, on paper | Why not |
| --- | --- |
| A rival counts only if it invites for the same round | A replica that does not lead can invite for a later round, early, and she answers each round once |
| Offers that were refused as late do not count | A liar would call them all late |
| Real columns in the trial | A liar would take them just before each of her turns |

**Cost.** Her alerts lose that one turn. A liar can have two such offers for each of her turns. If a true leader loses both, she waits as before.

**Test.** `a_leader_that_once_lost_her_offers_gets_them_again_when_it_takes_the_lead_back`. It counts published columns, of which the first is the trial's.
