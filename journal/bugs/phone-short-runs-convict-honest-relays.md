# Audits that a short run could not finish convicted honest relays

**Found by** a model that tested the phone.

**How it showed.** A phone made one-off runs on 1 Mbit/s. Each ended before an audit's whole pages had come. After 150 new pages it said that two honest relays had lied, and moved its cursor back.

**Cause.** Every new page counted against a pending audit, whatever kept its pages away. Ten minutes of full relays would have done the same to a crowd. A run also said that it was current without waiting for its audit.

**Fix.** A page counts only after a source has failed the audit in this run. If a replica had no room for her, or a page was still crossing her link, one page in 32 counts.
That takes five hours. We kept a limit because in a federation of two the pair is every replica, and could claim to be full for ever.
A run waits up to 8 s for an audit before it is first current. A long queue of audits convicts only if the oldest is withheld, and otherwise no more are chosen.

**Cost.** A run with an audit is current up to 8 s later, though its alerts are not delayed. On a link that never carries an audit in one run, it stays pending until relays have pruned its pages, and later audits wait behind it.

**A bug in the first fix.** Such an audit also kept every day's keys, so a model that tested the fix recovered a deleted alert after three days. Keys now go after a day whatever is pending. The test is `an_audit_that_stays_pending_keeps_keys_for_a_day_at_most`.

**Another.** The excuses were too wide, and [let liars stall an audit](any-excuse-stalled-an-audit.md).

**Tests.** `runs_that_are_too_short_for_an_audit_convict_nobody`, and the three after it.
