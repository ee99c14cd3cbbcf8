# Mending clocks that were ahead undid a revocation

**Found by** a model testing [going back](../going-back.md). It was there before that change too.

**Cause.** `fed revoke` was dated by the relays' clocks. Once those were mended its time had not come, and a repair signed it again as a plan.

**Partly fixed.** A repair shuts out every device that the last page's version does not list.
So a planned revocation that false clocks brought on early also stays in force.

**Open.** If the clocks are mended before a page has named it, the shard goes back and the revocation waits for the false time.
Backdating it whenever the relays' clocks are ahead of the administrator's cured that. It was undone, because her slow clock then timed a change, which the tests of an administrator's life forbid.

**Tests.** `a_revocation_stands_when_clocks_that_were_ahead_are_mended`, and `it_stands_without_a_repair_too`, which is expected to fail.
