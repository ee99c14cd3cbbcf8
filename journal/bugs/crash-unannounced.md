# K12: a crash left an alert in the inbox unannounced

**Found by** the models that built the phone. A model that checked a record of events saw it six times under load.

**How it showed.** The alert was stored, the phone was killed, and no run printed it.

**Cause.** Nothing recorded whether the app had heard.

**Fix.** A list of what is due is stored with the alerts. After each callback, one small write notes the alert in the file `announced`. A second transaction for that would have left a whole sync in which a crash repeats an alert.
No order of the two makes it exactly once, so the moment that remains repeats, and does not lose.

**Cost.** Format 3 of the store. Apps should key notifications by id.

**Test.** `alerts_that_were_stored_and_not_announced_are_announced_by_the_next_run`, and `phone::held_up` on real processes.
