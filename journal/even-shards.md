# Shards of two, four and six

**The problem.** Two majorities of one, three or five may share one replica. So one liar forked five (`fork-by-a-liar`), a lone replica's old disk used page numbers again
(`lone-replica-unwitnessed`), and two old disks of three forgot a swap (`forgotten-successor`). [Six](six-replicas.md) had none of this, and its signing rule already went by "even".

**The choice.** Two replicas for two cooperatives, four for four or five, and three for three. Steps of a rebalance pass through even sizes only: 1, 2, 4, 6 and 3, 4, 6.

| Cooperatives | Before | Now | Price |
| --- | --- | --- | --- |
| 2 | 1 | 2 | Either relay stops every shard, where each stopped half. Twice the disk |
| 4 | 3 | 4 | A third more disk. A shard is down with chance 6p², from 3p² |
| 5 | 5 | 4 | One may be down, not two |

`fed rebalance` asks where a shard would survive less than it does now. It counts a relay that was retired for dead as failed, so retiring the dead asks nothing. It makes all other moves first, so that a "no" costs nothing else.

## Where the prediction was wrong

| Expected | Found | Done |
| --- | --- | --- |
| Two is only another size | The survivor of two can vote nobody in, so a relay that is gone for good stopped its shards for ever | `fed repair` takes every shard whose majority is gone, and `rebalance` lists a successor first. The survivor signed every page, so it has them all but perhaps the last |
| No shard has one replica | Two relays of one cooperative were a valid federation | Two replicas may share a cooperative. Light readers already refuse such a pair |
| All of `node/alone.rs` goes | An upgraded federation may keep its lone replicas, and a backup from those days can return at any time. With no check it would fork where 0.5.0 did not | The question to the followers stays, in `seen.rs`. Taking pages back went, with the 160 rounds kept for it and a second rule for successors. Such a disk now waits for a repair |
| Four behaves as six | A replaced liar kept three of four stopped for good. With no vote to spare they took it back after 1.5 s, and never let go | They let go again if 5 s with it have not helped. In the simulation pages are back within 30 s, against 20 s among six |
| | Seed 274 of two: the replica that stayed lost its last pages just after a swap. Only the replaced relay had their certificates, and nobody asked it | Overdue certificates are asked of former replicas too |

We also weighed making a lone replica wait for its peer after the upgrade, which would have removed the whole check. Its shards would then stop until a command that the administrator may decline.

With a committee and five relays, a dawdling helper cost one shard of four replicas 1 round of 16, where five lost none. Its test keeps five replicas. The size is not the cause: in three seeds of 190 later rounds, four replicas lost 5 rounds in all and five lost 3, and the test's window happens to miss those.

## Why four cannot forget a successor

A swap is committed by three of the four old voters. If two of those lose their disks, the third either reports the swap, or is silent. One silent and two lost are a majority, so the survey waits. Only two rollbacks that leave
no trace, with that third replica silent too, get past. That needs no swap, looks like a power cut, and is the gate's stated assumption at every size.

## Why three can

Take replicas a, b and c. In run 1, c stops, a and b swap d in and save pages with it, and d is switched off. Then the whole folders of a and b are rolled back without a trace to the moment at which c stopped, and c starts.
In run 2 the power fails at that moment, and all three start again. The three have the same bytes in both runs and hear the same, since d is silent in one and does not exist in the other.
They must go on in run 2, or no shard survives a power cut. So they go on in run 1, and use numbers again. Only someone outside could tell them. Three cooperatives have no other relay, and no agent or phone is sure to be on.

If the two disks are seen to be copies or empty, waiting would be possible. We did not take that: the twin is then a federation that moves to new machines, or two wiped disks beside a whole one, and each would need a repair.
Two bad disks of three are a majority, and can lose a saved page with no swap at all, so the wait would not have made a promise true.

One of the three cases had a cheap fix. If the swap's version was withdrawn after it happened, the directory still shows the successor. A survey whose lost disks are a majority now waits for it.

## Tests

`simulation/even.rs`, `sizes.rs`, `liar/even.rs` and `forgotten_swaps.rs` in the replica, and `federation::sizes` on real processes. Running federations of release 0.5.0 with one to six cooperatives were upgraded and rebalanced, each with an alert before, between and after.
