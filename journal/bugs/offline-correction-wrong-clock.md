# Open: a correction that is written offline is dated by a wrong clock

**Found by** reading, when [revisions](../revisions.md) were designed. She corrects an alert offline, the machine restarts, and another copy of the agent has changed the same alert. Phones can take the older text for the newer.

**Proof that no date is right.** The other copy writes on day 7. This machine last had a receipt on day 5. It is switched on offline, she writes, and it is next switched on on day 9, with a right clock.
In one history she writes on day 6 by a right clock. In the other she writes on day 8, by a clock that is two days slow. No uptime joins the writing to either receipt, so both stores, the relays and the phones hold the same bits in both.
The first needs her text to lose, and the second needs it to win. Dating it by the restart or by the last receipt only moves the error to a history in which every clock is right.

**Why she is not asked.** Relays keep nothing that tells one copy of another's corrections. So every correction that was written before a restart would have to wait for her, which leaves a wrong text standing after any power cut.

**Test.** `a_version_written_by_a_slow_clock_before_a_restart_outranks_another_stores_earlier_one`, which is expected to fail.

**Checked by a second model.** The proof holds, and needs both restarts. Without the first, the uptime since the last receipt tells day 6 from day 8. `Clock::present` uses that already.
It forgot the receipt when only the program restarted.

**That part is fixed.** The store keeps the time of the machine's start as receipts give it, at the cost of about one commit for each boot. A later run dates nothing before that time plus the uptime, less 20 s.
So a slow clock now needs two restarts of the machine. The stored time is no upper bound, since uptime stands still in a paused virtual machine whose clock is then set right.
`a_slow_clock_dates_no_version_before_the_last_receipt_of_an_earlier_run` fails without it.
