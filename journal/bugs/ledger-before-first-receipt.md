# What was sent before an agent's first receipt was not counted against the cap

**Found** by CI, where `guards::ledger::a_restore_does_not_understate_what_was_spent` sent 70 alerts and never saw a charge. It looked like a flaky set-up, and was a bug that the fix for [N71](ledger-clock.md) had made.

**Cause.** With no certified time an alert was charged to the windows that the ledger was in: for a new ledger, those of 1970. The first receipt then opened the present window, and the charge was gone. An agent that restarted in a new 30-day window forgot in the same way. The test failed only when all 70 alerts beat the first receipt.

**Fix.** A charge takes a `Certified` time, and started alerts wait in memory for one before they claim. Their columns do not wait.

**Cost.** After a start or an outage, a claim goes a receipt later.

**Test.** `what_is_sent_before_the_first_receipt_counts_against_the_cap`, which failed before the fix.
