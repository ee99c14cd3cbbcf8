# With three lying fronts, a phone could show no alert

**Found** by a model running `lantern check --pace-for light`. With `--seed` 2, 5 or 12, `replicas` ended with "under Mark ... the phone showed 0 alerts".
With `--seed 20270110` its control with four liars ended so, which left promise 6 at `JUDGE IS BLIND`.

**Cause.** A failed check counted against a team, and not against its front (`Doubts::plan`). But a front can spoil the answer of any team.
Among fronts whose teams looked alike the phone took the first in its order, so it could spend its 15 free tries on the same liars with other partners.

**Fix.** A front comes after the others once two checks have failed there within an hour of each other. The first failure is let off, so that one lie by a partner moves her no further than before.

| Trials of the attack `Mark`, seeds 0 to 149, with three liars and with four | Showed too few alerts in six pages |
| --- | --- |
| Before | 75 of 300 |
| After | None of 300 |

**Privacy.** The choice depends only on which checks failed, as before, and each sharing still has a majority's shares.
A partner that keeps lying can move her to more fronts, each of which sees her address. Any failed check could already do that.

**Tests.** `a_phone_gets_her_alerts_although_three_replicas_alter_answers` and `she_gets_them_from_the_two_honest_fronts_that_four_leave`.
