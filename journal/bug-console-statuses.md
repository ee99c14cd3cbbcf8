# N108: small faults of the console

**Found** by a model using the console.

| What happened | Cause | Now |
| --- | --- | --- |
| Two tabs could not both be logged in | Each login replaced the browser's one cookie | Fixed: a cookie that a session is using stays |
| A correction with no change went unasked | No check | Fixed: she is asked |
| Erased text stayed in the hidden Sent screen | It is not polled while hidden | Fixed: it is emptied when she leaves it. No test |
| A batch of slips failed if one of it opted out, or gave a slip to one who had enrolled | It named no versions | Fixed with N28: the batch is read again. No test |
| A scheduled alert leaves the first page of Sent as it goes | Alerts are listed in the order of their making | Open: `sent-hides-alert` |
| A cancelled print counts as invited | A page cannot tell that a print was cancelled | Open: `unprinted-counts-as-invited` |
| An alert that expires unsent gives no warning, and "An alert was not sent" is gone after a restart | That warning is in memory, and only for an alert with no recipients | Open: `expiry-unannounced` |
| A login that was removed after a backup can read the list before the restore's review. The review does not say that later alerts cannot be corrected. Settings takes Lantern's own folder for backups | | Not looked at, and no test |

The tests are in `crates/console/browser/colleagues.test.js`.
