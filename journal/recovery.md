# Replicas that come back

## The problem

Raft assumes that a disk remembers. Let a page be on replicas 0, 1 and 2; let 2 come back empty or old; let 0 and 1 go
down. Then 2, 3 and 4 elect a leader and give the page's number to another page. The scripted simulation does exactly
this with the gate taken out, and the checker sees the fork. Random schedules without the gate failed in 78 of 1,000
seeds: 34 forks, 22 terms with two leaders, 11 lost rounds, 6 bad pages and 5 stuck shards.

## Designs

| Design | Verdict |
| --- | --- |
| Rejoin under a new id, by membership change | Needs a leader, so a power cut of all five never ends. It also needs the replica to know that its disk is bad |
| Wait for three peers that are themselves recovered | The same deadlock |
| Count recovering peers only when all five answer | Safe against any number of old disks. But after a citywide power cut, each relay that fails to boot would stop five shards |
| Take any three answers | Two wiped replicas vouch for each other |
| Make the survey raise everyone's term, to void promises in flight | Every restart costs an election in five shards |
| **A survey that weighs standings, with crash vectors** | Built |

The first five were set aside on paper. Crash vectors are from Michael, Ports, Sharma and Szekeres, "Recovering Shared
Objects Without Stable Storage" (DISC 2017); we read its abstract, and the argument below is our own.

## Why it is safe

Call a report *truthful* if its sender's log and term reflect every promise of that sender that anyone has acted on.
Let X restart. Its survey succeeds only if every majority contains a truthful reporter. It counts silent and lost
replicas as untruthful, and unproven ones too; after 3 s it assumes instead that an unproven disk is not bad at the
same time as another. A report counts only if it names X's new start, and its sender synced that knowledge first.

Take any quorum Q that includes a vote or acknowledgement which X has forgotten. Q contains a truthful reporter W.

1. **W acted before it reported.** If Q elected a leader in term t, W's term is at least t. X adopts the highest term
   with its vote spent, so it neither votes twice in t nor obeys an older leader. If Q committed entry e, W's last
   position is at or past e. X votes only for logs at or past the floor, which is how it would have voted had it kept
   e, so Raft's argument for leader completeness goes through.
2. **W acted after it reported.** Its message carries X's new start. The receiver reads that first: a leader resets its
   record of X's log, and a candidate abandons the election. Q is never complete.

Starts are ordered because X raises its count past any that a reporter knows and surveys again, and any two surveys
share a reporter. If all five answer, the floor is the best log that exists, and waiting could add nothing.

During a replacement the survey must cover both voter sets of the newest committed membership in any report. A swap
that nobody reports as committed is harmless, because the old voters count in every quorum until it is finished, and
whoever holds the finishing entry has stored the commit of the first.

Case 2 is rare. With it switched off, 1,000 random schedules showed no loss (15 got stuck), so two scripted cases pin
it: one loses a committed round and one elects two leaders in a term.

The floor is a minimum over repeated surveys. The first may name an uncommitted entry whose only holder then dies.

## Two peers down

With 0 and 1 silent, can 2 restart and go on with 3 and 4? We looked for evidence at the peers and found that none is
enough. Suppose that leader 3 recorded all that 2 acknowledged, and 2's disk matches. It is still possible that 0 and 1
were only cut off from 3 and 4, that they elected 2 after its last acknowledgement, that the three saved a page, and
that 2 was then rolled back to the moment before. To 2, 3 and 4 this looks the same as an innocent restart. Demoting
silent replicas would close the gap, but then a shard could not survive 3 and 4 failing as 0 and 1 return.

The evidence has to be somewhere that a rollback does not reach. We use two kinds.

- **For the disk:** a bookmark on a memory filesystem, moved after each sync. A crash, an out-of-memory kill or an
  upgrade leaves it, and the replica goes on at once with a bare majority. A bookmark beside the data with the boot id
  in it was rejected, since a filesystem snapshot rolls back both without a reboot.
- **Against the disk:** an empty file's change time, stored in the log. No file-level restore can reproduce it, so the
  usual kind of old disk counts as lost, and the one-bad-disk assumption is needed only for block-level rollbacks.

A *reboot* with two peers down still waits for one of them. There is no override for an operator.

A second review asked whether that wait is forced, since the first promise speaks of a reachable majority. It is. The
history above takes one bad disk and one partition, both within the promises, and the three running replicas hold the
same bytes in it as after an innocent power cut. Going on forks the chain in one history and waiting is late in the
other; `without_the_gate_a_lost_disk_forks_the_chain` shows the fork, for a rollback too. Only a counter that survives
a power cut and no rollback, such as a TPM's, could tell them apart, and a rented virtual machine cannot be assumed to have one.

## Bugs found

By the simulation, unless marked. None forked the chain or lost a committed round with five replicas. Most stopped a
shard for good, and most needed a replacement under way.

| Bug | Fix |
| --- | --- |
| A leader whose clock jumped a day kept its peers' clocks as offsets from its own, so they jumped too. It logged a round that nobody would take, and could not hand over | Readings are kept against the steady clock. A leader with such a round steps down |
| Followers judged rounds by the median of the clocks they had heard lately. Stale readings let a round from tomorrow commit | A follower goes only by its own clock and the log |
| The leader's median had the same flaw, and restarted peers then took its blocked log as their floor | It needs a majority of all the voters' clocks |
| Two proposals between flushes could carry one round (the second was skipped when applied) | The leader remembers its last proposal |
| Retention pruned a page before it had been certified | The leader takes no round that far ahead of certification |
| Membership changes waited for certificates that needed the newcomer's signature | They wait only for rounds of older directories |
| A relay that had left the group never learned so: replies to it were dropped as stale | Removal is read from any report |
| The old relay left as soon as it saw the swap commit. The others restarted, had not stored the commit, and waited for it | Applying a change forces a sync, and the old relay waits for a majority to report it |
| The survey took its voters from the longest log, whose membership could be stale | It takes the newest committed one |
| The floor could be a learner's uncommitted entry, which no electable replica had | Only voters set the floor |
| With one replica, an empty newcomer reported its archive complete, the old relay left, and **pages were lost** | An empty or unsynced archive is not complete |
| A leader that applied its own removal panicked inside Raft | It steps down |
| A restarted replica called itself current while two pages behind (found by `lantern check`) | It must hold all that the leader has committed |
| That fix could be satisfied by old news: 1 schedule in 800 | A majority must echo a fresh challenge |
| And by a leader that had itself restarted and forgotten its last commit: 1 in 10,000 | The word must come from a replica that still leads |
| A newcomer called its archive complete while rounds of the old directory waited for their certificates, or were unsynced. Both old relays left, and after a wiped disk and a power cut **pages were lost**: seed 1765, three replicas, once other changes had shifted the schedules | Such a round makes the archive incomplete, and storing it forces a sync |

One change was to the schedules. At first the wrong clock could hop between machines, so within seconds a majority had
been a day ahead. That is outside what we promise, and a schedule now keeps to a fixed minority (two of five at once,
where it had been one). The change renumbered the schedules and hid two failures. Putting the old fault back to look at
them is what showed the third bug above. A majority of clocks a day ahead can still stop a shard for that day.
Hopping clocks have since come back as a second set of schedules: see journal/review.md.

After the last of these fixes, seeds 0 to 9,999 all passed, certifying 380,810 pages in 19 CPU-minutes.

## What the simulation does not cover

Its disk is a model; the real files have their own tests, which tear and flip every byte of the log. Its one liar is
described in journal/lying-leader.md. It has one bucket and small pages, and no limit on bandwidth.
