# A phone that had been off erased new alerts as they came

**Found by** a model testing the clients. In the app it is `clients-app-keep-erases-unseen`.

**How it showed.** She kept alerts for a week, and her phone was off for longer. It found an alert in its backlog, and erased it in the same second.

**Cause.** After a restart, alerts are found before the phone is told the time. They were taken to have come at their page's time.

**Fix.** Such an alert is dated by the phone's clock, and again when the time is learnt. Which alerts await that is stored.

**What failed.** Dating it by the newest page let the relays' clocks alone put off its erasure, which `the_relays_clocks_alone_delete_no_alert` caught.

**Cost.** A phone with a fast clock that never learns the time keeps them longer.

**Tests.** `an_alert_in_a_backlog_is_kept_for_its_whole_time_from_when_it_came`.
