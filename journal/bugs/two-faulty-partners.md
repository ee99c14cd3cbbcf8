# Two faulty replicas made a subscriber late

**Found by** the seeded schedules, once they had subscribers again.

**How it showed.** With the real front, seeds 0 to 99 were in time. Each fifty from 100 to 249 had a late page, the worst after 31, 22 and 53 s.

**Cause.** What the phone had concluded from earlier faults outlived them.

- After two slow sharings she waited 12 s, and then 30 s.
- A team whose check had failed within the hour came after all others, even those with a dead member. With two replicas down only one team is left.
- A partner stayed barred at a front for 20 s or more, though it had restarted.
- A stand-in's seed was sealed to a key that could be hours old.

**Fix.** [One deadline for each owed page](../deadlines-and-queues.md). A failed check outranks other doubts for only 10 s. A key that is new, or offered again, lifts a bar. Keys are asked for with every replacement. We made these changes together, so we do not know what each gains alone.

**Test.** `a_subscriber_is_in_time_under_any_schedule`, now with 250 seeds. The longest wait was 8.6 s. The test that allowed one late schedule in ten is gone.

**Cost.** About 700 bytes for each replacement.
