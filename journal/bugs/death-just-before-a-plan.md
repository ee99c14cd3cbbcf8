# A death just before a plan stops the shard (open)

**Found by** the work on [plans after deaths](plan-after-deaths.md).

**How it shows.** If a replica that the new majority needs dies in the last half second before a change of relays, the shard stops until it or the newcomer starts.

**Cause.** The leader has heard the dead replica so lately that it logs a round under the new version. That has no majority to sign, and pages never go back a version.

**Not attempted.** There was no time for a fix.

**Test.** `a_death_just_before_a_plan_does_not_stop_the_shard` is expected to fail. The same death 3 s before the plan stops nothing.
