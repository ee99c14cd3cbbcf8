# N108: small faults of the console

**Found** by a model using the console.

| What happened | Cause | Now |
| --- | --- | --- |
| Two tabs could not both be logged in | Each login replaced the browser's one cookie | Fixed: a cookie that a session is using stays |
| A correction with no change went unasked | No check | Fixed: she is asked |
| Erased text stayed in the hidden Sent screen | It is not polled while hidden | Fixed: it is emptied when she leaves it. No test |
| A batch of slips failed if one of it opted out, or gave a slip to one who had enrolled | It named no versions | Fixed with N28: the batch is read again. No test |
| A scheduled alert leaves the first page of Sent as it goes | Alerts are listed in the order of their making | Fixed: the agent keeps the numbers of the 20 alerts that ended last, and Sent shows those too. A queued alert that ends late had the same fault |
| A cancelled print counts as invited | A page cannot tell that a print was cancelled | Fixed: she is asked, and "Not printed" withdraws the codes that the print made. That costs a click for each batch |
| An alert that expires unsent gives no warning, and "An alert was not sent" is gone after a restart | That warning is in memory, and only for an alert with no recipients | Fixed: both are in one row of the store, written with the alert's end |
| A login that was removed after a backup can read the list before the restore's review | The backup brings it back, and only sending waited for the review | Fixed: only the owner logs in until the review, which tells her to remove it again. Test: `a_login_from_a_backup_waits_for_the_review` |
| The review does not say that later alerts cannot be corrected | | Fixed: it says so. No test |
| Settings takes Lantern's own folder for backups | No check | Fixed: a folder that holds an agent's store is refused. Test: `an_agents_own_folder_is_not_chosen_for_backups` |

The tests are in `crates/console/browser/colleagues.test.js`, where three were expected failures before the fix, and `the_warning_of_an_alert_that_went_to_nobody_outlasts_a_restart`.
