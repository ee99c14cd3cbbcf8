# Late successors never link if no replica that stays is up

**Found by** a model testing replacements. It is in 0.4.0 too, and nothing is lost.

**How it shows.** Of three replicas one is down, and the other two are replaced at once. Their successors start 12 s late and stay `recovering`.

**Cause.** An empty disk knows no voters and gets no report, so it takes back none of the dropped relays, which alone have the log.

**Tried, and undone.** An empty disk that learned of no voters for 30 s took back the replicas of earlier versions that the directory had not closed. The shard then went on after about 35 s, and 500 seeds of the simulation passed.
A model testing that on real processes forked a shard with it, in two runs of two. A relay that had been replaced earlier came back, two replicas lost their disks, and the third was off for a minute.
The empty disks took the old relay's log, and gave four or five saved pages' numbers to other pages. An empty disk cannot tell whether a dropped relay was ever voted out.

**Fix.** It takes dropped relays back, after 10 s, only if they are a majority of a version that does not list it. Fewer could not go on without a replica that stays, and a majority includes one that knows of the swap that voted it out.
Until a listed relay shows a log, it also takes no floor while most disks are lost.

Phones in this case may know none of the remaining relays. They [ask a dropped one](phones-miss-directory.md) for the new version.

**Tests.** `late_successors_link_although_no_replica_that_stays_is_up`, and two named `empty_disks_do_not_go_on_from_…`, of which the first fails with the undone attempt. The fix was not run on real processes.
