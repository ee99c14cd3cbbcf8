# Open: a forgotten phone that misses the mark says "enrolled"

A restore forgets whoever enrolled after its backup, and [one mark](../restore-marks.md) tells her phone so. If the phone is off until that page is pruned, it says `MISSED` and tells her to ask whether she is still enrolled. But its enrolment stays `enrolled`.

No fix has been built. Two were weighed on paper.

- Repeating the mark within each retention period would reach her, as `Unknown`. It costs a column in every channel each time, for ever, and tells later members of the restore.
- Calling every enrolment `Unknown` after any pruned page needs no agent. It warns everyone who was away until her next alert, which may be months.

**Test.** `a_forgotten_phone_that_was_off_until_the_mark_was_pruned_does_not_say_enrolled`, which is expected to fail.
