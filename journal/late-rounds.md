# Rounds that come after a revocation

**The claim** was that [nothing can be done](bug-held-rounds.md) about `held-rounds-in-a-partition`, since followers cannot tell a withheld round from a saved one, and that the harm is bounded,
since the columns were offered before the revocation. Checking it showed that each half is only partly true.

**The bound was false.** On a rota nothing proves when a column was made. A leader that has published nothing since before the revocation could fill those rounds with what the thief wrote afterwards.
It did not need a partition either. Followers refused a late round only if a majority reported lacking its *place* in the log. So two of six that were down, or that had been given decoys in time, were enough.

**The argument holds for two, three and five.** An honest leader may have saved the round with replicas that are now dead, or whose disks were lost, so that it alone has it. Its followers must take it.

**For four and six it holds only for rounds that an honest replica had in time.** Any majority has two holders of a committed round. So a late round that only the sender has was never saved.

| Option | Result |
| --- | --- |
| Refuse late rounds while no majority is in touch | Passes the old test, and leaves the liar a bare majority and the decoys |
| Require a second replica at that place in the log | Leaves the decoys |
| Require a second replica with the same bytes | Taken. Reports list the hashes of such rounds, and only after a revocation |

The first honest replica to take a round had no honest second, so it had the round before it expired or before the revocation.

## What it took to stay live

| Case | Rule |
| --- | --- |
| An honest leader alone has an expired round, in a bare majority. Its longer log wins every election | It drops the round and passes the gate, as after an old disk. That is safe even if the round was committed |
| The second holder's report is a moment late | The leader waits 3 s first. Otherwise it could drop a round that others have |
| The second holder was rolled back, and the third is down. Seed 2 of the new schedules stuck so | A certified page at or past the round is proof, and is fetched from the sender |
| The second holder's disk is empty | It takes the round on the leader's word. A lost disk counts as a second liar elsewhere too. A merely unproven disk does not, since a liar can make its peers unproven |

**The price.** Take a round that is committed and not certified, whose second holder is rolled back without a trace while the third is down, with a revocation in the same seconds. If the leader knows of the commit, the shard waits
for the third: 3 of 636 schedules that are full of revocations. If it does not, it drops the round: 1 of 636. No agent had a receipt for it, so its columns are offered again, but the third replica must then drop it too, or be repaired.
Letting a replica that has just rebooted take the leader's word would end both, and would let the liar through at any reboot.

**Tests.** `simulation/liar/late.rs`, which also shows the limit that is left.
