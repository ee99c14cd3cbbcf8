# A correction that was written offline was dated by a wrong clock

**Found by** reading, when [revisions](../revisions.md) were designed. She corrects an alert offline, the machine restarts, and another copy of the agent has changed the same alert. Phones can take the older text for the newer.

**Proof that no date is right.** The other copy writes on day 7. This machine last had a receipt on day 5. It is switched on offline, she writes, and it is next switched on on day 9, with a right clock.
In one history she writes on day 6 by a right clock. In the other she writes on day 8, by a clock that is two days slow. No uptime joins the writing to either receipt, so both stores, the relays and the phones hold the same bits in both.
The first needs her text to lose, and the second needs it to win. Dating it by the restart or by the last receipt only moves the error to a history in which every clock is right.

**Fix: she is asked.** We had thought that every such correction would have to wait for her, after any power cut. But its date matters only if another copy has run, and relays do show that: they hand back that copy's stamp, and the agent then sends nothing until a review.
So such a version now stays undated until the relays have had their say, and through a review. The review lists it under `undated`, and `other_alerts` cannot send it. If she names it to be sent, it counts from the restart, and otherwise she cancels it.
[unheard-copy-wrong-clock](unheard-copy-wrong-clock.md) is what remains.

| Option, on paper | Why not |
| --- | --- |
| Show both texts when different copies wrote them | The usual case of two copies is a restore, after which her new correction must mark the forgotten one. Even if only undated versions were shown so, members would see two texts where every clock was right, and could not tell which holds. It also needs a new field in the message |
| Always count it from the restart | An older text would win where every clock is right |

**Tests.** `a_review_asks_whether_a_correction_that_no_receipt_can_date_is_the_last_word`. It fails if a receipt that comes before the stamps may date the version.

**Checked by a second model.** The proof holds, and needs both restarts. Without the first, the uptime since the last receipt tells day 6 from day 8. `Clock::present` uses that already.
It forgot the receipt when only the program restarted.

**That part is fixed.** The store keeps the time of the machine's start as receipts give it, at the cost of about one commit for each boot. A later run dates nothing before that time plus the uptime, less 20 s.
So a slow clock now needs two restarts of the machine. The stored time is no upper bound, since uptime stands still in a paused virtual machine whose clock is then set right.
`a_slow_clock_dates_no_version_before_the_last_receipt_of_an_earlier_run` fails without it.
