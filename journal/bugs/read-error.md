# N8: a read that failed was taken for a damaged row

**Found by** a model testing the send path.

**How it showed.** After one `EIO`, a member was left out of alerts until a restart, or her row was overwritten with a blank one.

**Cause.** SQLite reports a failed read as a corrupt file. That became the same error as a row whose seal does not open, which callers skip.

**Fix.** It is an error of its own, `Unreadable`, and only a row that was read and did not open is damage. Any failed read also gives the store a
[fault](failed-sync.md), so a caller that drops the error can write nothing on top of it. A start reads a second time before it rebuilds the file.

**Cost.** The request that met the error fails, and the agent reads its store again.

**Test.** `an_invitation_leaves_her_details_and_her_phone_whichever_call_failed` and its neighbours in `worker/tests/faults.rs`.
