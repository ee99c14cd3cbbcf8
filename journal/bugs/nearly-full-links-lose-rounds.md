# A shard skipped rounds on links that were nearly full

**Found by** a model testing [the locks](../locks.md) on real processes.

**How it showed.** Four relays ran with `--round-ms 500 --pace 200`, and each inbound link was suddenly held to a little over what they took. Up to three rounds in four had no page. Nothing was lost.

**Cause.** A replica whose page had no certificate after 400 ms asked every peer for it, and each that had it sent the whole page. But the signatures were only queued behind the next round.
The copies then delayed later signatures, which brought more copies, until heartbeats were late and leaders fell. Release 0.6.0 does this too. Locks add a trip and 4% to the bytes, so it began sooner.

**Fix.** A replica waits up to 2 s while a majority's signatures may still come unasked: from sound peers with fast disks that have been in touch since before the commit, and do not yet report the page.

| Pages in 30 s, which is 60 rounds, with `tc tbf` queues of 50, 300 and 2,000 ms | 800 kbit/s | 840 kbit/s |
| --- | --- | --- |
| 0.6.0, whose followers take 730 kbit/s | 59, 16, 29 | |
| With locks, which take 760 | 47, 33, 40 | 59, 19, 35 |
| Now | 57 or more | 57 or more |

**A wrong first version** also waited on slow disks, where three replicas then fell behind, and in shards without locks. Two other tests of three failed with it, one by meeting [lost-majority](lost-majority.md).
Shards of three are now unchanged. They keep up on simulated links that are 90% full, and were not tried on real ones.

**Cost.** If a link breaks briefly and loses a word that the page needs, that page can wait 2 s in place of 0.4. A replica that is catching up still gets a copy from each peer.

**Test.** `links_that_are_nearly_full_lose_no_round`, which failed first among four, five and six.
