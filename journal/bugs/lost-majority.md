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

## The survivor waits, and the agent remembers

| Change | Closes | Test |
| --- | --- | --- |
| Every sound survivor counts as in doubt, and the message that told of an absence is gone. The one exception is a lost replica that started during a round which the survivor has logged, since no later page can exist. The allowance had been four pages | A survivor that was cut off, paused or had heard one heartbeat | `nor_do_they_beside_a_third_that_was_cut_off`, `nor_does_any_lost_majority_however_few_pages_the_survivors_missed` |
| The agent keeps each shard's newest receipt in the file `receipts` | An agent that has restarted since the lost pages | `so_does_that_of_an_agent_that_has_crashed_since` |
| After any gap in its receipts it asks for its last one again. If that page has changed, it steps back 1, 2, 4 and more pages to one that stands, and sends again as after a repair | An agent that comes after the gate has opened | `an_agent_that_starts_after_old_copies_have_gone_on_sends_again_what_they_lack` |
| It shows the lost page's receipt on each link until a repair. A replica that has another page in its place says so, and on two replicas' word `fed repair` goes back to the first page of a later round | Phones that had read the lost pages | `and_a_repair_then_takes_back_a_phone_that_had_read_the_lost_pages` |

The last row came from a run on real processes. Sending again had seemed enough, but a phone that had read the lost pages then missed every later alert, while `fed status` gave 0 and `fed repair` said that no replicas differ.

**Finishing the survivor's log was not built.** A leader that is cut off logs rounds whose numbers the others give to other pages, so to finish its log would be the fork itself. Only entries that it knows to be committed are safe to finish, and those were not missed:
in 64 seeds of `survivors_that_were_in_touch_have_archived_every_page_by_the_repair`, the repair voided no page. `any_two_old_disks_lose_nothing_…`, which the earlier wait had failed, passes unchanged. Its lost replicas start at once, and so fall under the exception.
A survivor that is stopped between logging a page and archiving it still has that page voided, and its alerts sent again.

**Cost.** A majority of lost disks now needs a repair beside a survivor that lacks nothing, which 0.7.0 did not: see [copies-await-repair](copies-await-repair.md). Each gap in an agent's receipts costs one more request for each shard. The file is overwritten up to four times a second, and synced every 4 s.

**What relays see.** The links' half writes the file, and never hears what the worker did about a loss. It tells of each shard's last loss at every start, and the worker's store remembers which it has made good. No write waits for a sync.
A power cut, or a crash while a write is blocked, can still leave an older receipt on a disk that real work keeps busy. That was not measured.

**A wrong first version** scanned the store before it had flushed the outbox, and missed alerts that had just been saved. Its test caught that.

**Still open.** Copies of all disks from one moment have the same bytes as a move, so with no agent in reach they use page numbers again. That shows only when an agent that had those pages' receipts runs again with its folder. Phones that had read them get no alerts until the repair.
By reading, a replica whose disk is then lost too may wait at the gate for that repair, since it is shown a page that no log has.

**The repair at first needed the shard's number.** Without it, `fed repair` said that no replicas differed, and exited with 0 while the shard waited for it. It now takes every stopped shard in which a replica asks for a repair.
