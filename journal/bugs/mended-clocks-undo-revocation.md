# Mending clocks that were ahead undid a revocation

**Found by** a model testing [going back](../going-back.md). It was there before that change too.

**Cause.** `fed revoke` was dated by the relays' clocks. Once those were mended its time had not come, and a repair signed it again as a plan.

**Fix.** If the relays' clocks are ahead of the administrator's, a revocation is backdated, as it is offline. A repair shuts out every device that the last page's version does not list.
So a planned revocation that false clocks brought on early also stays in force.

**Test.** `a_revocation_stands_when_clocks_that_were_ahead_are_mended`.
