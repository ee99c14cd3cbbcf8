# Open: an ordinary alert waits behind the notices of a restore

**Found by** [the simulation of a whole federation](../one-world.md).

**How it shows.** After a restore the agent sends a notice to every member. An ordinary alert to 69 people was forecast to wait 450 s behind 156 of them, for an organizer with one channel. In the test, an alert to 200 people takes 43 rounds and not 6. Urgent alerts pass the notices.

**Cause.** Up to 512 notices are queued at a time, and an ordinary alert takes its turn behind those. [A full outbox](../passing-on-review.md#left) can hold up a desk's correction too, but that takes 1,200,000 unsaved notifications.

**Untried cure.** Let alerts pass the notices that only repeat what a phone was told before, or queue only one page's worth of notices at a time.

**Test.** `an_alert_is_as_prompt_after_a_restore_as_before_it`, which is expected to fail. The full outbox has no test.
