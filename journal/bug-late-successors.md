# Late successors never link if no replica that stays is up (open)

**Found by** a model testing replacements. It is in 0.4.0 too, and nothing is lost.

**How it shows.** Of three replicas one is down, and the other two are replaced at once. Their successors start 12 s late and stay `recovering`.

**Cause.** An empty disk knows no voters and gets no report, so it takes back none of the dropped relays, which alone have the log.

**Tried, and undone.** An empty disk that learned of no voters for 30 s took back the replicas of earlier versions that the directory had not closed. The shard then went on after about 35 s, and 500 seeds of the simulation passed.
A model testing that on real processes forked a shard with it, in two runs of two. A relay that had been replaced earlier came back, two replicas lost their disks, and the third was off for a minute.
The empty disks took the old relay's log, and gave four or five saved pages' numbers to other pages. An empty disk cannot tell whether a dropped relay was ever voted out, so it must wait.

Phones in this case may know none of the remaining relays. They [ask a dropped one](bug-phones-miss-directory.md) for the new version.

**Tests.** `late_successors_link_although_no_replica_that_stays_is_up` is expected to fail. Its control keeps every link, and goes on. `empty_disks_do_not_go_on_from_a_relay_that_was_replaced` fails with the attempt.
