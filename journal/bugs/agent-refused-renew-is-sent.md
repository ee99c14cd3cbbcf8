# An alert went although its renewal was refused

**Found by** a model testing the agent.

**How it showed.** On a full disk `org renew` failed, and members got the alert.

**Cause.** `adopt` changed the alert in memory, and then flushed. Cancelling an expired alert did the same.

**Fix.** `change_alert` writes the row first. See [one-commit.md](../one-commit.md).

**Tests.** `a_renewal_after_a_handover` and `a_cancel_of_what_has_expired`, in `worker/tests/faults/requests.rs`.

**Cost.** None.
