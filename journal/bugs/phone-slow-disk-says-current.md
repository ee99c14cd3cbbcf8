# A phone with a slow disk said `current` while an alert was late

**Found by** a model checking a record of phones under faults. With syncs of 1.5 s, an alert was shown 19 s after it was saved.

**Cause.** Storing an alert takes twelve syncs: in each of two copies, five for SQLite's commit and one to blank its journal. The keeper told the app only after all of them, and gave no verdict meanwhile.

**Fix.** The app is told after the first copy's commit, which is five syncs. Opening the phone takes the newer whole copy, so the alert is stored by then.
The keeper also says how long `Current` holds. If it has not renewed that 200 ms after its end, the app's thread says `CutOff`. That happens only after a `Current`, so a run that stops at its first verdict shows a relay nothing new.

**Set aside.** `synchronous = NORMAL` would save one sync in each copy, and a mirror with an unsynced journal four. With either, a power cut could damage a copy, and writing both at once would put both at risk.

**Cost.** All twelve syncs are still made, so an alert that comes just after another can wait for seven more. The verdict is then true.

**Tests.** `an_alert_is_told_once_one_copy_holds_it` and `the_app_is_told_that_it_is_cut_off_while_the_keeper_is_held_up`.
