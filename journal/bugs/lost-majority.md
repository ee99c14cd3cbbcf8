# A majority of lost disks used page numbers again

**Found by** a model reading [even shards](../even-shards.md), which had set this wait aside, and the test that required the fork.

**How it showed.** Two of three replicas saved pages without the third, or swapped it out. Their disks came back empty or as old copies, and the three went on from the third's log. Nothing told agents or phones.

**Cause.** A survey passed once every voter had answered, however many disks were lost.

**Fix, in part.** If most disks are lost and the other replicas have rebooted, they wait for `lantern fed repair`, which both statuses ask for. Agents then send again and phones go back. The administrator also brings the newest directory.

**Cost.** Such a shard stops until she acts, even if nothing was lost. Her repair voids any page that the survivors had logged and not archived, so its alerts wait for their agent.

**Still open**, with two expected failures:

| Case | Why |
| --- | --- |
| A survivor has not rebooted, and lacks pages | Waiting here too was built and run, and ended the fork. But `any_two_old_disks_lose_nothing_…` then failed: the repair voided up to six served pages that the survivor's log held, and that going on keeps. The two cases look alike to the replicas. Untried: finish the log first, and wait only before new rounds, which needs a stored mark |
| Every disk is an old copy | They have the same bytes as a federation that was moved to new machines. Waiting is possible, and would make each such move need a repair. Not tried |

**Tests.** `simulation/lost_majority.rs` and `old_disks_fork_nothing_though_no_relay_in_reach_has_the_newer_directory`, which forked first. `federation::lost_disks` runs real processes.

**A second reader's verdict.** Neither case is proved impossible to fix. Each is a choice of going on over waiting.

- The first holds only if two lost disks of three must go on without a repair. The way that is marked untried would close it, and is still untried.
- The second was too wide. After a true move, a majority holds the newest committed entry. Backups of different ages fail that check, so they now wait for a repair: `backups_of_different_ages_do_not_pass_for_a_move`. Only copies of one moment still pass.

A [repaired shard](repaired-shard-forgets.md) also escaped the wait. Its cost is listed as [copies-await-repair](copies-await-repair.md).

## Witnesses

| Change | Closes | Test |
| --- | --- | --- |
| A sound replica tells lost ones if it has had no leader since its process started. It then counts as rebooted, unless they started within four pages of its last | The survivor that was off | `nor_do_two_lost_disks_beside_a_third_that_was_away_and_did_not_reboot` |
| An agent shows its newest receipt to a stopped shard's replicas. The survey treats that page as one in an archive | Both cases, while some agent has run since the lost pages and reaches the replicas within their 3 s at the gate | `an_agents_receipt_…`, in the simulation and on real processes |

The receipt is certified, so a stolen laptop cannot stop a shard with it. `fed repair` also no longer says that "0 pages" become void, when nobody can know how many.

**Cost.** Two lost disks of three now need a repair if the third's process was restarted too, even if nothing was lost. Each stop costs an agent one receipt for each replica.

**Wrong first versions.** A field in the report would have kept 0.6.0's replicas from hearing upgraded ones, so it is a message that they drop. The survivor's time was first that of its archive, which can trail its log. An agent first waited for a page to be missed, and a tester's quick restore beat it.

**Still open** with no such agent: a survivor that was only cut off, and copies of all disks from one moment. Each has a twin that lacks nothing and must go on, with the same disks and messages. An agent keeps the receipt only in memory, and followers and phones show none.

**A third reader's verdict.** Fixes are left to try. The twins show only that replicas cannot tell the cases apart, and the docs do not promise that a majority of lost disks goes on without a repair.
Finishing the survivor's log and then waiting is still untried, and so is keeping the agent's receipt on its disk.
One heartbeat also ends a survivor's absence, before it has caught up. A simulated run forked that way.
