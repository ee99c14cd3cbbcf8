# With very slow disks, replicas that have every page are not current

**Found by** a model testing the fix for [a paused replica](paused-says-current.md). Nothing is lost.

**How it shows.** With five relays whose syncs take 1.7 s, a phone said `CUT OFF` 10 or 11 times in 80 s. Before that fix it did 5 times, and with 0.4.0 never, which also made about twice the pages. One disk at 1.2 s does not do it.

**Cause.** One flush holds up to five syncs: an entry, its commit, a page, and two for a compaction. The thread that waits for them also sends and hears the heartbeats. So a replica goes over 3 s without a leader,
and must then stop being current. It starts again only when it has applied the leader's whole log, which is seldom so while rounds are in flight.

**Tried, and not kept.** The store timed its last sync, and a replica stayed current for five of those where that was over 3 s. It did not if a peer had lately been ahead of its log, or if that one sync took 3 s.
A second form also stretched the wait for an election to three syncs. These are simulated shards with rounds of 2 s and all syncs at 1.7 s, three seeds each for two minutes, and twelve for the cut:

| | Time current, of three replicas | Of five | Of six | Last called current after it was cut off |
| --- | --- | --- | --- | --- |
| As it is | 9 to 24% | 6 to 44% | 9 to 21% | Up to 6.9 s, and a page behind in 1 run |
| Five syncs | 71 to 94% | 47 to 97% | 14 to 37% | Up to 12.4 s, and behind in 7 |
| And slower elections | 82 to 100% | 20 to 92% | 14 to 52% | Up to 15.3 s, and behind in 8 |

The false alarms remain, and a replica that lacks a saved page tells phones that there is none, for longer than promised. Undoing the fix for the paused replica would bring that wrong answer back too.

**Why no longer wait can do it.** To a follower, a leader in a long flush looks just like a link that is cut. Any wait that outlasts the one is spent calling old pages current in the other.
A fix must keep heartbeats going during a sync, which means moving the writes to a thread of their own. That changes the order of writing and speaking on which saved pages rest.

**Fixed** later in [just that way](../disk-threads.md).

**Tests.** `a_replica_that_has_every_page_stays_current_when_all_syncs_are_slow`, and `simulation/slow_disks.rs`.
