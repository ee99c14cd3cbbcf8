# K10: alerts that were shown and never called saved

**Found by** the checker, in runs before release 0.4.0. A closing note also spoke of "an open race on unsure lists" in `Group::missed`, with no detail.

**Not reproduced, and nothing was changed for it.** We read the fates of copies in the group, the packer and the table, and found no way to lose a token between them.
The packer's seeded test passed seeds 30,000 to 35,000. The senders' test that all is saved in the end, and that a correction reaches all who were shown, passed seeds 6,000 to 6,600.
Its twin with prompt receipts failed at 6,034 and 6,322, on a record that was published twice, which phones drop. We did not follow that up.

The runs with 49 pending had timetables that were old, by a clock a day behind or by 460 s of faults, so that tries were further apart than the checker waited. That is a stall, and no loss.

We did find two races on who is unsure, both in the agent: [a cut-off](correction-skips-reenrolled.md) and [a full disk](full-disk-correction.md).

## A second attempt

`lantern check` on a machine with 25 runnable threads for each core ended with 119 notifications pending, and 116 of them shown. All were one agent's. It had answered too slowly
for 45 s, so the checker stopped asking, and 22 lone alerts were shown 20 to 45 s after that, while the logs were being read. We did not time the two lists among them.
So "shown and never called saved" needs no lost token: the record's outcomes end before its pages do. The check rightly fails such a run, for the stall.

The senders' seeded test had run only on a committee, with texts of up to 400 bytes. It now also runs on a rota, with one to four lanes, turns up to 30 rounds apart and texts of up to 1,500 bytes.
In 320 seeds all was saved in the end, and every correction reached all who were shown the original, which is what a race on the unsure lists would break. A group is changed only by the
thread that holds its table, so `Group::missed` can race only with the links' taking of a column, and the test's starved agents play that. We changed nothing.

**Test.** `so_it_is_on_a_rota_however_far_apart_her_turns_are`.

## A third attempt

That test now also packs for [wide turns](long-text-goes-twice.md), and passed seeds 100 to 300. The packer's own passed 1,000 to 3,000. Seeds 6,034 and 6,322 were the one near miss that goes again by design, and have a test.

One of 95 seeds of the crowded rota's test of faults never ended. That was the simulation's fault: a relay whose cut ended while it was down got no new links when it restarted.

We know of no way for an alert to stay shown and unsaved while its agent runs and rounds go on, so there is no test that is expected to fail. One that is cancelled or expires first counts under `may_have`.
