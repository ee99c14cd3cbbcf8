# K30 and K31: the rota is the default

**Found** by models that reviewed the committee, and written down as limits until 0.4.0. With a committee any organizer could tell a citywide alert (advantage 0.99), and test who was sending if
she could also cut agents off. Two seats of one committee could name a round's senders. A relay's operator holds her cooperative's organizer's key, so both broke the promise about relays under default settings.

**Cause.** A committee pools the page, and whoever can recognise her own column sees others displace it. Only a page whose parts are fixed in advance shows nothing.

**Fix.** `Settings::sized_for` names a rota, so `fed found`, the demo and replays have one at every size. A directory that names no selection keeps its meaning. But any version that follows a rota names it, so growth
brings no committee. A light reader's two replicas still see her fetches together: that is her own choice of how to read, whatever the selection.

## Making it carry the peak

In 0.4.0 an organizer had at most a page of lanes, 22 of about 660, and got them all at once. Now lanes follow rosters, and her turns are spread over the cycle.
Only the leader acts on the order, so neither needs a new format.

p99 in seconds, on slices (`SLICE=8 benches/targets.sh`), one run each on a crowded machine, with every answer right:

| Row | Committee | Rota of 0.4.0 | Rota now |
| --- | --- | --- | --- |
| `lists` | 45 | 89, and 125 on a whole city | 105 |
| `groups` | 23 | The keys were not out in 20 minutes | 64, with the keys out in 583 s |
| `one-cold` | 76 | 614 | 102 |
| A lone alert | 2.1 | 57 to 66 | 52 to 68 |

A second run of each, at a pace of 21, gave 106, 52 and 109, and 51 to 71 for a lone alert. A short one should wait 52 s at most. The few that took longer were not traced: some rounds were lost, and a new leader starts the turns
elsewhere. No whole city was run.

A throwaway model chose the size of a lane. It gave each sender a Poisson count of recipients in each bucket, and columns for those and a text of 130 to 230 bytes. It overstates columns by a fifth.

| Lanes, with two at least | All lanes | `lists` | `one-cold` |
| --- | --- | --- | --- |
| As in 0.4.0, not spread | 664 | 120 | 596 |
| One for 2,000 members | 1,276 | 114 | 88 |
| **One for 2,611**, which is a column of a list | 1,087 | 98 | 98 |
| One for 3,500 | 938 | 86 | 114 |
| One for 5,000 | 811 | 98 | 140 |
| One more than one for 2,611 | 1,213 | 106 | 106 |

Small lanes lengthen the cycle, in which the many small organizers each need two turns. Large ones starve the one big sender. The chosen rule needs only her roster and the buckets, so an organizer who joins later
is sized like the founders. A rule that scaled with the number of organizers was set aside for that reason, though it would shorten a small federation's cycle.

## What it cost

- Spreading halves a short alert's wait for a given cycle, but the cycle grew from 60 s to 100 s. So a lone alert waits about as long as on the old rota, and 25 times as long as with a committee.
- `lists` is slower on the slice than with the old lanes. That pays for `one-cold` and the keys.
- In a small federation a very short roster beside a long one can wait about five rounds, where it waited two.
- Under a budget, the pace that one alert buys is shared by all lanes. By calculation a short lone alert among 300 organizers waits up to 14 minutes, which previews and `fed show` now say.
- Lanes show a roster's size more closely. An agent uploads a tenth as much, and downloads half as much again, since a rota's receipts have long hashes.
- A change to a committee caps lanes, and a change back does not restore them, since the directory holds no roster sizes. `fed set` says how to resize them.

## Tests

- `insiders` in `testbed/simulation`: `by_default_an_organizer_cannot_tell_a_citywide_alert_from_silence`, which failed under the old default, with the committee as its control; and `by_default_all_relays_together_cannot_tell_an_alert_from_cover`.
- `crates/protocol/tests/turns.rs` plays the order against the stated waits, and `directory.rs` has growth.
- `rota::change` changes the selection both ways on real processes, with alerts queued.

`lantern check` was run on a machine with 5 to 30 times more work than cores. Two runs on its shared disk failed on time, by late alerts and requests that timed out. The first also met a phone's repeated alerts, since fixed, and missed a committee's control.
The scenarios that failed in the second held with their folders in memory. So every scenario has held with these turns, but not all in one run.

Two earlier scripts took a turn to be two columns, and so no longer pass as they are. One now counts two offered columns as a turn, and the other has twice the organizers and looks for smaller offers. Both then pass.
