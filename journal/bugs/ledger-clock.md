# N71: a clock that was briefly a month ahead renewed the budget's cap

**Found** by a model testing the guards. An agent that had spent 1.468 ran for a few seconds 31 days ahead, took one alert, and then said 0.

**Cause.** The ledger's windows followed the bare wall clock, and never go back.

**Fix.** They follow certified time. At first an alert with no such time was charged to the windows that the ledger was in, which [was wrong](ledger-before-first-receipt.md).

**Test.** `guards::ledger::a_clock_that_is_briefly_a_month_ahead_renews_nothing`.
