# Mending clocks that were ahead undid a revocation

**Found by** a model testing [going back](../going-back.md). It was there before that change too.

**Cause.** `fed revoke` was dated by the relays' clocks. Once those were mended its time had not come, and a repair signed it again as a plan.

**Partly fixed.** A repair shuts out every device that the last page's version does not list.
So a planned revocation that false clocks brought on early also stays in force.

**Without a repair** the revocation waited for the false time. Dating it by the administrator's clock cured that, and was undone, because her slow clock then timed a change.
Now no clock dates it. If the relays are over 5 s ahead of her, it takes effect in the round after the version before, as one that is signed offline does. That holds for a delay of up to 10 s, or up to the clocks' difference and at most two minutes.

**A test changed.** The administrator's life required a revocation never to be early. Her slow clock and their fast ones look alike, so no code could meet both tests. For that case it now requires exactly the round after the version before.

**Cost.** With a slow clock she cannot withdraw such a revocation.

**Open.** If her clock is as far ahead as theirs, and all are mended before a page names the revocation, it still waits. Backdating every revocation would cure that. We did not, since none could then be withdrawn in its ten seconds, and phones go by the activation when they piece together a revoked organizer's earlier alerts.

Its tester found a second case. If the false time has passed a plan and no page names the revocation, it waits for that plan's time. Dating it before the plan was not tried: with a slow clock, that could close a version for pages that name it.

**Tests.** `a_revocation_stands_when_clocks_that_were_ahead_are_mended`, `it_stands_without_a_repair_too`, and `and_if_her_clock_was_as_far_ahead_as_theirs`, which is expected to fail.
