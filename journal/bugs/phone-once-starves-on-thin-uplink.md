# On a slow uplink a one-off run gets no alert (open)

**Found by** a model that tested the phone.

**How it shows.** A member of five organizers is on 128 kbit/s, where her question takes 9.5 s. Each `member run --once` says `CUT OFF` after 15 s, with no alert. A running phone that joins the fifth organizer got an alert 31 s late.

**Cause.** An upload is first given the time that it takes at 1 Mbit/s. She then begins a second beside it, and both crawl. Only pages count as progress for the run's 15 s, and the next run starts afresh. A join drops the old question before the new one is answered.

**Why it is open.** It needs the same new design as [the choked link](crowd-shared-link-chokes.md).

**Test.** `a_one_off_run_gets_its_alert_though_its_question_takes_ten_seconds`, an expected failure.
