# An agent refuses a leader that once lost her offers (open)

**Found by** a model testing the core.

**How it shows.** Her link is slow for a few turns, so the first replica leaves her offers out. It restarts as her link recovers, and then takes the lead back. She refused ten of its invites, and an urgent alert took 102 s where the control took 4.

**Cause.** `Turns::passes_over` in `crates/sending`. A relay's count of dropped offers is cleared only by a published one, which she no longer makes. The stand-in counts as a rival for two cycles after its last invite.

**No fix has been tried.** Two were weighed on paper:

| Option | Doubt |
| --- | --- |
| A rival counts only if it invites for the same round | A replica that does not lead can invite for a later round, early, and she answers each round once |
| Offers that were refused as late do not count | A liar would call them all late |

**Test.** `a_leader_that_once_lost_her_offers_gets_them_again_when_it_takes_the_lead_back`, expected to fail.
