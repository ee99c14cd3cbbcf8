# Open: a lying leader can publish a revoked laptop's rounds late

**Found by** models reviewing [late rounds](../late-rounds.md). Two tests required it, and are now expected failures in `simulation/liar/late.rs`.

**Cause.** While others are down, a follower hears the same as when an honest leader saved those rounds with them. Refusing would lose saved pages, so replicas cannot fix it.

**Tried,** in `experiments/unlocked-late-rounds`. With [locks](../locks.md), a round that nobody has locked was never saved. So a replica backs no expired round from before a revocation unless it has a lock, and a leader drops one after 3 s.
That ended two of the seven cases: rounds that one follower of four or six had in time. It was not kept:

- With no liar, it dropped a committed round in 93 of the 192 fault schedules around revocations.
- On paper it can lose a saved page. Two of six that lose their disks get the entry back without its lock, and with the two that never locked it they are a quorum for another page. Recovery would have to bring locks back too.
- On paper the liar only has to change its method. Among a bare majority it can let the followers sign in time, and keep its own signature until later.

These were only weighed:

| Option | Why not |
| --- | --- |
| A phone marks alerts that come after it knew of the revocation | It learns of that from a later page than theirs. And a phone that was off gets true alerts in that order too |
| It judges by the revocation's activation | The rounds are dated before that. An offline revocation is backdated, so true alerts would be marked |
| The revocation names each shard's last page | The best left. It needs a field in the directory and a mark in every client, and does nothing for an offline revocation |

**Tests.** Seven expected failures, one for each case, so that a fix for one will show.

**A second reader's verdict.** The replicas have no fix left: a liar that keeps back its own signature has a certificate, and needs nothing more of them. Naming each shard's last page in the revocation is left to try, for revocations that are signed online. It changes the directory and every client.
