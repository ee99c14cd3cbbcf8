# A light reader whose replicas had all changed waited 13.5 s

**Found by** a model testing the phone, and by one testing the operator's tools (`operator-replicas-gone-slow-return`).

**How it showed.** Her shard moved while she was off. A saved alert took over 13 s, and runs of 12 s never got it.

**Cause.** She asked other relays for a directory only once a page was long overdue.

**Fix.** A phone that has had no page since it woke, and that every replica has failed, asks as soon as a page is late. Relays that have failed come last. The alert now takes 5 s.

**Cost.** In an outage, phones that wake ask for a directory 9 s sooner. Those that were running do not.

**Test.** `a_light_reader_whose_replicas_have_all_changed_has_her_alert_in_time`.
