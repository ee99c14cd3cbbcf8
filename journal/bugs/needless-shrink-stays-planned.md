# Shards shrank a week after a new relay had made that needless

**Found by** a model testing the operator's tools. Release 0.6.0 has it.

**How it showed.** A relay was retired with a week's notice, and another added meanwhile. The shards still went to three replicas, and light readers who had not agreed got no alerts.

**Cause.** A plan was signed again whatever its reason had been. In the same way, a planned organizer's count of members replaced that of one who came sooner.

**Fix.** A planned shrink is dropped once there are relays enough. A plan's new members are added to the count. Neither costs anything.

**Tests.** `a_planned_shrink_is_dropped_once_another_relay_has_come`, and `members_that_a_plan_brings_add_to_those_that_came_meanwhile`.
