# After a reboot, a phone with a right clock judged alerts by a stale page

**Found** by a model testing the phone. Behind a stalled shard, an expired alert was announced as live, and one was silenced for good after her quiet hours had ended. 0.4.0 was right.

**Cause.** The fix for wrong clocks let the newest page alone decide until the time was known. By those two witnesses a stall and a fast clock look the same.

**Fix.** A third witness: the reader passes on the date of its first answer. The time is the newest page's, or a later one that the phone's clock and that date have both reached. Silence also needs the phone's own clock to be in her quiet hours.

**Cost.** With a wrong clock, an alert that is found before the time is known may sound in her quiet hours, as in 0.4.0. Behind a cache that repeats an old date, a right clock still looks like a fast one, so an alert that expired since that date is announced as live. The inbox marks it.

**Test.** `an_alert_that_is_found_before_the_time_is_known_is_not_judged_by_a_stale_page`.
