# Renaming a language stopped all of a desk's alerts

**Found** by a model that tested desks. A marked alert was scheduled, and one of its languages was renamed. Followers get both names, which took the alert past 4,096 bytes. When it was due the agent called its store failing, and sent nothing at all. A roster token could bring that about.

**Cause.** A renaming checked each text of a scheduled alert, and not what followers get of them together.

**Fix.** It now makes the same check as accepting does, and is refused with 409. An alert that 0.8.0 left in that state still has to be cancelled.

**Test.** `a_renaming_that_would_make_a_marked_alert_too_long_is_refused`.
