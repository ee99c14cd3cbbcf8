# Rounds that come after a revocation

**The claim** was that [nothing can be done](bugs/held-rounds.md) about `held-rounds-in-a-partition`, since followers cannot tell a withheld round from a saved one, and that the harm is bounded,
since the columns were offered before the revocation. Checking it showed that each half is only partly true.

**The bound was false.** On a rota nothing proves when a column was made. A leader that has published nothing since before the revocation could fill those rounds with what the thief wrote afterwards.
It did not need a partition either. Followers refused a late round only if a majority reported lacking its *place* in the log. So two of six that were down, or that had been given decoys in time, were enough.

**The argument holds for three and five.** An honest leader may have saved the round with replicas that are now dead, or whose disks were lost, so that it alone has it. Its followers must take it.

**For an even number it holds only for rounds that an honest replica had in time.** Any majority has two holders of a committed round. So a late round that only the sender has was never saved.

| Option | Result |
| --- | --- |
| Refuse late rounds while no majority is in touch | Passes the old test, and leaves the liar a bare majority and the decoys |
| Require a second replica at that place in the log | Leaves the decoys |
| Require a second replica with the same bytes | Taken. Reports list the hashes of such rounds, and only after a revocation |

The first honest replica to take a round had no honest second, so it had the round before it expired or before the revocation.

## What it took to stay live

| Case | Rule |
| --- | --- |
| An honest leader alone has an expired round, in a bare majority. Its longer log wins every election | It drops the round and passes the gate, as after an old disk |
| The second holder's report is a moment late | The leader waits 3 s first. Otherwise it could drop a round that others have |
| The second holder was rolled back, and the third is down. Seed 2 of the new schedules stuck so | A certified page at or past the round is proof, and is fetched from the sender |
| The second holder's disk is empty | It takes the round on the leader's word. A lost disk counts as a second liar elsewhere too. One that a peer's word made unproven does not, since a liar can do that |

## What a review of that rule found

| Find | Cause | Done |
| --- | --- | --- |
| A rollback with no trace, a minority down and a revocation stalled a live majority in 7 of 700 schedules, and dropped a committed round in 1. Release 0.5.0 has no such rule, so this was a regression. No certified page was lost | The second holder had forgotten the round, and only a disk that was seen to be lost took the leader's word | So does one that was unproven at its start, until it has passed the gate. A liar cannot cause a start. Both need a majority that cannot deny the round. None of 3,000 schedules fails |
| The leader dropped a round after 3 s, even if a replica was about to take it back | A timer stood for a proof | It drops only a round that no majority can have had |
| A shard that grew from three to four stalled with three of them up, and no bad disk | The rule went by the round's version, but two of the three old voters had committed it | It applies only while the voters are even too |
| The argument was false for two | No round is saved without the follower, so a sound one knows that a round it lacks was not | The rule covers two |

**The price.** A liar gets a made-up round through if a replica reboots while it holds the log back and the spare replicas are silent. We first refused that, and accepted the stalls and the drop.
But the replica cannot tell that case from a rollback, and promise 1 comes first. Waiting for the silent replicas would also be safe, and would stop a live majority.

**Tests.** `simulation/liar/late.rs`, which also shows the limit that is left.
