# A choice of whole reads at the whole pace was forgotten

**Found by** the model that [checked release 0.8.0](../checking-0.8.0.md). We then changed the manual, and not the program.

**How it shows.** At the whole pace, `lantern member agree whole-reads` succeeds. When the federation later moves to the light pace, her phone reads encrypted, with only a note. [Two liars can then withhold an alert](two-liars-withhold-an-alert.md), which is what she chose to avoid.

**Cause.** `Consent::with` stores a way of reading only together with the terms of a light pace, and there are none yet.

**Fix.** That choice is stored with terms that cover no data. When the light pace comes she reads whole pages if her word for the whole pace covers them, and is otherwise asked. No stored row changes its shape.

**Test.** `whole_reads_that_she_chose_at_the_whole_pace_hold_at_the_light_one`.
