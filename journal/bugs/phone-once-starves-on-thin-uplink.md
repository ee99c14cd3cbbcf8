# On a slow uplink a one-off run got no alert

**Found by** a model that tested the phone.

**How it showed.** A member of five organizers was on 128 kbit/s, where her question takes 9.5 s. Each `member run --once` said `CUT OFF` after 15 s, with no alert. A running phone that joined the fifth organizer got an alert 31 s late.

**Cause.** An upload was first given the time that it takes at 1 Mbit/s. She then began a second beside it, and both crawled. Only pages counted as progress for the run's 15 s, and the next run started afresh. A join dropped the old question before the new one was answered.

**Fix.** She [keeps her upload while it moves](../one-upload.md), and each move gives the run another 15 s. That never makes her current. After a join the old reader goes on until the new one has a page, for a minute at most, and the keeper previews its pages.

**Cost.** A liar can make a one-off run take longer to say that it is cut off. Only the first six uploads count.

**Tests.** `a_one_off_run_gets_its_alert_though_its_question_takes_ten_seconds`, `her_question_goes_once_over_a_link_that_it_fills` and `her_alerts_come_in_time_while_she_uploads_a_new_question_after_a_join`.
