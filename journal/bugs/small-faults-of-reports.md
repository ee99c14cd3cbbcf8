# Four small faults in what an organizer is told

**Found by** models testing the console and the commands.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| `org opt-out` after a leave left her slip open | It did nothing for someone who was already out | It always withdraws the slip | `opting_out_someone_who_has_left_withdraws_her_slip` |
| `send --key --wait` of an erased alert exited with 1 | It asked for the alert's status | The key keeps whether it was saved for everyone, and the answer has that as `was_saved` | `a_repeat_that_waits_for_an_erased_alert_ends_as_that_did` |
| A cancel said "at least 3 of 500" when 400 more might have it | It left out `may_have` | It gives that number | A scene in `mishaps.test.js` |
| Correcting an original whose correction was cancelled part way began from the first text, and spoke of two audiences | `to_correct` passed over a cancelled version that some had | Any version that may be on a phone counts | `a_correction_that_was_cancelled_part_way_is_what_the_next_starts_from` |
