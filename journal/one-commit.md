# An error means that nothing changed

Three reports had one cause, so 16 kinds of request were run on a disk that fails at each read, write and sync in turn, once or for good (`worker/tests/faults/requests.rs`). In 12 of them some failure gave a plain error and left a change.

| Mistake | Where | Now |
| --- | --- | --- |
| Several commits | Erasures, logins, deputies, the device's key, the review, erasing damage | `edit_with` writes all rows in one transaction, and memory follows |
| Memory before disk | Renewing; cancelling what has expired | `change_alert` |
| A read for the answer fails after the commit | Prints, cancels | `Worker::serve` wraps every request. A fault after a commit is reported as "may have been made" |
| Slices that were checked one by one | Invitations, codes | They are checked whole first. `Error::PartlyDone` says how far a later failure let them get |
| A cancel that the disk refused takes effect later | Cancels | That is on purpose, since a full disk must not force a wrong alert out. The error now says so |

One commit for any list of invitations was rejected. Each takes about 0.1 ms of curve arithmetic, so 600,000 would keep urgent alerts waiting for a minute.

Nested transactions were rejected too. They would have made each request one commit with no other change, but the code changes memory when its own transaction ends, which would then be before the commit.
