# With three lying fronts, a phone can show no alert

**Open**, with neither an attempt nor a proof.

**Found** by a model running `lantern check --pace-for light`. With `--seed` 2, 5 or 12, `replicas` ends with "under Mark ... the phone showed 0 alerts".
0.6.0 finishes it on seeds 1 to 5, but its `control-replicas-four` ends the same way on seed 2.

**Cause.** Not established. A failed check counts against a team, and not against its front (`Doubts::plan`).
So the phone may spend its 15 free tries on lying fronts with other partners, and then wait between tries.

It is more common than in 0.6.0, and the change that made it so was not found. A trial lasts six pages, so it is not known whether the alert comes later.

**Test.** `a_phone_gets_her_alerts_although_three_replicas_alter_answers` is expected to fail.
