# An alert is announced at least once, and cannot be announced exactly once

Announcing is the app's act, such as a line on a terminal. The phone's note of it is a write to its own disk. No operation does both.

Take any way of doing them, and the instant at which the announcement takes effect. Kill the process just before it in one run, and just after it in another. Nothing was written in between, so the next run finds
the same disk in both, and must act alike. If it announces, the second member hears twice. If it does not, the first never hears. So a crash can force a repeat or a loss, and we chose the repeat.

Only the app can close the gap, by making its act idempotent, and the library's contract gives it the key: a repeat has the same organizer, enrolment and id. Android and Apple systems replace a notification that has the same key.
The inbox has each alert once in any case. After a kill, at most one alert is repeated: [the note](bugs/crash-unannounced.md) is written after each callback.

`an_alert_that_a_crash_has_announced_twice_has_the_same_organizer_enrolment_and_id` tests the key. `every_way_of_reading_survives_two_bad_replicas_…` kills real phones as they announce, and allows that one repeat and no other.
