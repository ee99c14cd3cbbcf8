# K10: alerts that were shown and never called saved

**Found by** the checker, in runs before release 0.4.0. A closing note also spoke of "an open race on unsure lists" in `Group::missed`, with no detail.

**Not reproduced, and nothing was changed for it.** We read the fates of copies in the group, the packer and the table, and found no way to lose a token between them.
The packer's seeded test passed seeds 30,000 to 35,000. The senders' test that all is saved in the end, and that a correction reaches all who were shown, passed seeds 6,000 to 6,600.
Its twin with prompt receipts failed at 6,034 and 6,322, on a record that was published twice, which phones drop. We did not follow that up.

The runs with 49 pending had timetables that were old, by a clock a day behind or by 460 s of faults, so that tries were further apart than the checker waited. That is a stall, and no loss.

We did find two races on who is unsure, both in the agent: [a cut-off](bug-correction-skips-reenrolled.md) and [a full disk](bug-full-disk-correction.md).
