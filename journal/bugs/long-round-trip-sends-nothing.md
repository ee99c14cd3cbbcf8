# Open: an agent with a round trip of over 2 s sends nothing

**Found** by a model that tested sending. Behind a proxy with a round trip of 2.2 s, an urgent alert was still queued after 90 s. At 1.8 s all was well, and so it was at 2.2 s while the other organizer's computer was off.

**Cause.** An agent offers only when invited, 1.5 s ahead. At the light pace the leader closes a round 0.5 s after half of the offers are in.

**The untried cures** are to invite a distant agent earlier, or to let her offer to the last leader by the clock.

**Test.** `an_agent_behind_a_slow_proxy_sends_beside_quick_ones`, which is expected to fail.
