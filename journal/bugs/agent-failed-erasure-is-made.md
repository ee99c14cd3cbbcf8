# An erasure that failed had been made

**Found by** a model testing the agent.

**How it showed.** One sync failed during `POST /erasures`. The caller got a plain error, the alert was gone, and the backups that held it were not marked as stale.

**Cause.** The erasure and the note for backups were two commits. So were changes of logins, deputies and the device's key. A review, and erasing damage, took more.

**Fix.** Each is one commit. See [one-commit.md](../one-commit.md).

**Tests.** `worker/tests/faults/requests.rs`, where 12 of 16 requests failed before the fix.

**Cost.** None.
