# Six replicas bore a slow disk less well than five

**Found** by a model testing six replicas.

**How it showed.** With two down and a third taking 1.2 s for a sync, alerts took 6 to 25 s to save and a phone said `CUT OFF` on and off. Five replicas took about 5 s.

**Cause.** A slow replica hears of a commit together with the next entry, and one sync saves both. It then synced the commit again. With the page that made three syncs between two answers,
which is longer than the 3 s that a replica may be out of touch.

**Fix.** A commit that is on the disk is not synced again.

| Real processes | Pages | Alerts saved after | `CUT OFF` |
| --- | --- | --- | --- |
| Before, one run | 26 in 44 rounds | 5 to 25 s | 5 times |
| After, three runs | 37 to 39 in 40 to 42 rounds | 5 to 11 s | Once in all |

**Tried.** Leaving every new commit to the next flush rules out a third sync altogether. In the simulation that gave 76 pages for 71 with a slow follower, but 55 for 104 with a slow leader, and 37 for 43 with all slow. It was undone.

**What remains.** A page still waits for three syncs in turn, which is [the price of six](../six-replicas.md). So with such a disk, and no replica to spare, six take about twice as long as five to save an alert.

**Test.** `a_slow_disk_that_four_need_syncs_twice_between_its_answers`.
