# A revocation stopped a shard while most of its listed replicas were down (mended in part)

**Found by** the work on [plans after deaths](plan-after-deaths.md), whose test required the stop.

**How it shows.** A newcomer has not started, another relay is down, and the shard runs with the dropped relay's help. Any change of organizers or settings then stops it, until one of the two starts or is replaced. Nothing is lost.

**Cause.** The next page must name some version. These were weighed on paper:

| It names | Why not |
| --- | --- |
| The new one | Too few of its list are up to sign |
| The new one, with the dropped relay signing in its successor's place | A seized key would certify pages under the very version that drops it |
| The old one | Phones would still take the revoked laptop's alerts |
| The old one, with her columns absent | Sound against the laptop, but phones would not learn of the revocation. Leaders and agents would also have to run the old rota. Untried |

**Fix.** The missing choice was a version that nobody had signed: the change, with the old replicas. If the relays report that a shard is waiting for a newcomer that is down or cut off, `fed` now signs that **bridge** just before the change, for the same round.
It is void at once, so the dropped relay is admitted nowhere. Replicas stay on the newest version that has their list and differs from the one in force only in its relays. Phones need no change, and learn of the revocation from the next page.
Heralds get bridges too. Before, a late newcomer kept pages from naming them, so phones did not hear of a planned organizer.

**Cost.** Each such change takes two numbers. If `publish` is cut off between the two at every relay, the bridge is in force until it is run again.

**Open.** There is no bridge for a change of keys or for two late newcomers in one shard, so the command asks before it stops that shard. At first `fed recover` only warned, after it had signed. Nor is there for a change that was signed offline or before the newcomer was late.

**Tests.** `with_a_bridge_the_next_page_has_the_revocation_and_the_shard_goes_on`, and `replication/newcomer.rs` on real processes. Without a bridge, `a_revocation_never_waits_with_it` now requires that the next page names the revocation. `nor_does_it_stop_the_shard` is expected to fail.
