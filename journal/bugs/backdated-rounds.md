# Open: a lying leader can publish a revoked laptop's rounds late

**Found by** models reviewing [late rounds](../late-rounds.md). Two tests required it, and are now expected failures in `simulation/liar/late.rs`.

**Cause.** While others are down, a follower hears the same as when an honest leader saved those rounds with them. Refusing would lose saved pages, so replicas cannot fix it.

**No fix was built.** These were weighed:

| Option | Why not |
| --- | --- |
| A phone marks alerts that come after it knew of the revocation | It learns of that from a later page than theirs. And a phone that was off gets true alerts in that order too |
| It judges by the revocation's activation | The rounds are dated before that. An offline revocation is backdated, so true alerts would be marked |
| Replicas drop late rounds that no majority has signed | The liar can have one follower sign in time, and a signature cannot be taken back: see [stopped-by-a-liar](stopped-by-a-liar.md) |
| The revocation names each shard's last page | The best left. It needs a field in the directory and a mark in every client, and does nothing for an offline revocation |

**Tests.** Seven expected failures, one for each case, so that a fix for one will show.
