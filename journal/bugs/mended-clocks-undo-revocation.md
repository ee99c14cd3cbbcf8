# Mending clocks that were ahead undid a revocation

**Found by** a model testing [going back](../going-back.md). It was there before that change too.

**Cause.** `fed revoke` was dated by the relays' clocks. Once those were mended its time had not come, and a repair signed it again as a plan.

**Partly fixed.** A repair shuts out every device that the last page's version does not list.
So a planned revocation that false clocks brought on early also stays in force.

**Without a repair** the revocation waited for the false time. Dating it by the administrator's clock cured that, and was undone, because her slow clock then timed a change.
Now no clock dates it. If the relays are over 5 s ahead of her, it takes effect in the round after the version before, as one that is signed offline does. That holds for a delay of up to 10 s, or up to the clocks' difference and at most two minutes.

**Three more cases**, two of them from that fix's tester:

| Case | Now |
| --- | --- |
| The false time has passed a plan, so the revocation waited for the plan's time | It is dated before the plan, unless a page has named that. Then the shard needs a repair, which also keeps a revocation that follows the named version at once |
| Her clock is as far ahead as theirs | No clock dates it while any shard stands still. A repair also keeps one that was due within two minutes of the last false page |
| With her clock slow, `revoke --in 100` took effect at once, unasked | A delay of over 10 s is given up only after a question |

The first guess was that dating it before the plan would be enough. In the tester's script, pages had named the plan.

**A test changed.** The administrator's life required a revocation never to be early. Her slow clock and their fast ones look alike, so no code could meet both tests. Its first replacement copied the code's formula.
It now requires that a device is never shut out late. It may be early only if her clock is behind or a shard is stopped, and then only if she agreed or asked for at most 10 s.

**Cost.** With a slow clock or a stopped shard she cannot withdraw such a revocation. Phones go by the activation when they piece together a revoked organizer's earlier alerts, so one that reads its backlog out of order may miss a long one.

**Open.** If every clock is ahead alike, every shard is going, and the clocks are mended within the revocation's ten seconds and with no repair, it waits.
By reading, it also waits for a plan that the false time has passed if her clock was ahead too, or on a shard that goes on while another, whose pages named the plan, awaits its repair.

**Tried by a second model.** [Backdating every revocation](../../experiments/undated-revocations) fails both of the administrator's seeded lives, and would bring the cost above with right clocks too.
No other date can work: the command reads the same whether all clocks are right or all are ahead alike, and must keep her ten seconds only in the first. That proves nothing about relays, which could count those seconds by uptime. They would have to agree on the round, and that was not built.

**Tests.** From `a_revocation_stands_when_clocks_that_were_ahead_are_mended` on in `regressions/administrator/clocks.rs`, and those in `federation/src/change/undated.rs`. `a_revocation_stands_if_every_clock_is_mended_within_its_ten_seconds` is expected to fail.
