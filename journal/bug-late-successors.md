# Late successors never linked if no replica that stays was up

**Found by** a model testing replacements. It is in 0.4.0 too, and nothing was lost.

**How it showed.** Of three replicas one was down, and the other two were replaced at once. Their successors started 12 s late and stayed `recovering`.

**Cause.** An empty disk knows no voters and got no report, so it took back none of the dropped relays, which alone had the log.

**Fix.** An empty disk that learns of no voters for 30 s takes back the replicas of earlier versions, as far as the last one that did not list it. Versions that the directory has closed do not count.
The first report that names voters ends the guess.

**Cost.** Such a shard stands for about 35 s. A seized relay can link to an empty disk that has heard from no other replica for that long, until its version is closed.
In this case a phone may also be left knowing no relay that is up, and then needs a newer `directories` folder. That befell two of four.

**Tests.** `late_successors_link_although_no_replica_that_stays_is_up`, in the simulation and on real processes, and `an_empty_disk_links_to_no_relay_of_a_closed_version`.
