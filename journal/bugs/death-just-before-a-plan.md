# A death just before a plan stopped the shard

**Found by** the work on [plans after deaths](plan-after-deaths.md).

**How it shows.** If a replica that the new majority needs dies in the last half second before a change of relays, the shard stops until it or the newcomer starts.

**Cause.** The leader has heard the dead replica so lately that it logs a round under the new version. That has no majority to sign, and pages never go back a version.

**Fix.** That of [death-while-newcomer-is-late](death-while-newcomer-is-late.md). Without the newcomer, it no longer matters whom the leader has lately heard.

**Test.** `a_death_just_before_a_plan_does_not_stop_the_shard`.
