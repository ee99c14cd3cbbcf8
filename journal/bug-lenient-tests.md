# T6: tests that had lost some of their strength

**Found** by a model reading the history of the tests.

| Test | What it had lost | Now |
| --- | --- | --- |
| The check of a leader that gives no receipts | It passed with no try at all | Restored: it needs two tries in the ten rounds |
| The light reader's false vouchers | Its faults | Restored beside its replacement, and passes |
| Records that were published before their head was salted afresh | Its exact count | Restored for each member. Both copies of the head are published now, so those in it find two |
| The twins' huge alert | It is never compared with audience keys | Not restored |
| The control in `strain.rs` | It switches three things off at once | Not restored |
