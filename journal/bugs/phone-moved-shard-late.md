# A light reader whose replicas had all changed waited 13.5 s

**Found by** a model testing the phone, and by one testing the operator's tools (`operator-replicas-gone-slow-return`).

**How it showed.** Her shard moved while she was off. A saved alert took over 13 s, and runs of 12 s never got it.

**Cause.** She asked other relays for a directory only once a page was long overdue.

**Fix.** A phone that has had no page since it woke, and that every replica has failed, asks as soon as a page is late. Relays that have failed come last. The alert now takes 5 s.

**Cost.** In an outage, phones that wake ask for a directory 9 s sooner. Those that were running do not.

**Test.** `a_light_reader_whose_replicas_have_all_changed_has_her_alert_in_time`.

## A phone that read whole pages never found them

**Found by** a model that ran the same script at the defaults of 0.8.0, before its release.

**How it showed.** The phone dialled only its two retired replicas, said `CUT OFF`, and had no alert after 60 s, in three runs of three.

**Cause.** The fix above is in the subscriber. In a small federation an encrypted reader reads whole pages, which are cheaper. At the light pace feeds go only to replicas, and a whole reader asked for a directory only on a connection that it had.

**Fix.** Once every replica has failed and it has no connection, it asks one of the other relays, drawn at random, with the usual waits between questions.

**Cost.** That relay sees her address, as it does a light reader's in the same case. If it is dead too, the next try comes 4 to 8 s later, or 30 s if it is silent.

**Test.** `a_whole_reader_whose_replicas_have_all_changed_has_her_alert_in_time`.
