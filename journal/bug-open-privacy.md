# K32, K33 and K35: leaks that are still open

These were known from the threat model and from earlier reviews by models. Each now has a test that is expected to fail. No fix has been tried yet.

| Open bug | Cause | Test | The fix in view |
| --- | --- | --- | --- |
| `stalled-disk-stops-offers` (K32) | The lease is on the disk that real work uses, and has 6 s to spare | `a_disk_that_stalls_costs_no_offer` | A lease that needs no write while the agent runs |
| `restore-forgets-spending` (K33) | The ledger is restored with the rest | `a_restore_does_not_understate_what_was_spent` | Count the cap as reached after a restore, at the price of slow alerts for up to 30 days |
| `recipients-learn-of-others` (K35) | Her alert waits behind her organizer's earlier ones | `a_members_wait_does_not_tell_her_that_others_were_sent_an_alert` | None for the wait. What a cohort's record tells her has no test |
