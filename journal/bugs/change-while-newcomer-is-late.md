# Open: a revocation stops a shard while most of its listed replicas are down

**Found by** the work on [plans after deaths](plan-after-deaths.md), whose test required the stop.

**How it shows.** A newcomer has not started, another relay is down, and the shard runs with the dropped relay's help. Any change of organizers or settings then stops it, until one of the two starts or is replaced. Nothing is lost.

**Why it stays.** The next page must name some version. These were weighed on paper:

| It names | Why not |
| --- | --- |
| The new one | Too few of its list are up to sign |
| The new one, with the dropped relay signing in its successor's place | A seized key would certify pages under the very version that drops it |
| The old one | Phones would still take the revoked laptop's alerts |
| The old one, with her columns absent | Sound against the laptop, but phones would not learn of the revocation. Leaders and agents would also have to run the old rota. Untried |

**Tests.** `a_revocation_never_waits_with_it` now requires that the next page names the revocation. `nor_does_it_stop_the_shard` is expected to fail.
