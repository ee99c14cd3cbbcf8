# A thief's alert was booked to the desk's new key

**Found** by a model that tested the operator's tools. A stolen desk marked an alert while a follower was off. The administrator replaced the key offline. The follower then passed the alert on.

**Cause.** It took the alert's key from the directory in force at the alert's time, and an offline replacement is dated back.

**Fix.** The phone says which version of the directory proved the alert.

**Cost.** None.

**Test.** `a_stolen_desks_alert_is_stopped_although_the_replacement_is_dated_before_it`.
