# Late successors never link if no replica that stays is up (open)

**Found by** a model testing replacements. It is in 0.4.0 too, and nothing is lost.

**How it shows.** Of three replicas one is down, and the other two are replaced at once. Their successors start 12 s late and stay `recovering`.

**Cause, by reading.** An empty disk knows no voters and gets no report, so it takes back none of the dropped relays, which alone have the log.

**Fix.** None has been tried.

**Test.** `late_successors_link_although_no_replica_that_stays_is_up` is expected to fail. Its control keeps every link, and goes on.
