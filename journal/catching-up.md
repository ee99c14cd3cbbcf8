# A wiped disk at the light pace

**Problem.** A city's relay stores 3 GB an hour, in six shards. Each shard asked one peer for one round, waited for the next tick, and took 4% of a gigabit at most. By those limits an hour took 100 s or more, and a week 4.7 hours.
The peer read, and the replica wrote, on the protocol's thread, and each 660 kB answer stood in line before confirmations.

**Design.** All followers are asked at once, for different pages, and again as soon as they answer. Each still gives 4% of its uplink, and a relay takes 70% of its own in all. Answers have no place in the shard's order, so live messages pass them.
Asking stops while 2 MiB wait for the disk, which bounds what a new page waits behind. The whole pace keeps one peer, since phones fill its uplinks.

**Measured** on threads joined by channels, with files in memory, in a test build on 8 cores. Six replicas held 200 rounds of 660 kB, and a new one came each second. Each row has three runs.

| Limit | Old pages, Mbit/s | A new page at the leader, at worst | The same with no wipe |
| --- | --- | --- | --- |
| 160 Mbit/s, as for one shard on a gigabit | 159, 160, 134 | 17, 16, 34 ms | 14 ms |
| None | 1,098, 1,061, 495 | 13, 14, 18 ms, of one or two pages | 21 ms |

So the link is the limit, and not the code. Six shards at 700 Mbit/s need 35 s for an hour and 1.6 hours for a week, if the disk writes 90 MB a second. Neither a real disk nor a real link was measured, nor was the old code.

**What the measurement found.** Its first form published five rounds a second, and the wiped replica never came back, with the old code or the new. The log keeps about four large rounds, so its base moved with each page.
A snapshot must be borne out by its last page, and was stale by the time that had been fetched. A slow link would do the same at 4 s a page. A leader now keeps four times as much while a peer in touch is behind.
The test is `a_wiped_disk_rejoins_although_a_snapshot_takes_longer_than_a_page`.

To measure one shard's rate, with files in memory and no network, run `cargo test-all -p lantern-replica --test threads -- --ignored --nocapture`.
