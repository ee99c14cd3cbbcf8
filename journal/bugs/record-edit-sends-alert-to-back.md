# Mending a value sent her alert behind all later ones

**Found by** a model checking a record of requests against the promises.

**How it showed.** Her flat's number was mended while her alert waited. Four later alerts passed it, and it expired.

**Cause.** Whoever was queued again, for a new text or a new phone, arrived last in her channel's queue and in its writer.

**Fix.** The worker gives each alert a place when it is first queued, and both order equals by that. The queue alone would not do, since the writer already holds the next alert.

**Cost.** A few bytes for each queued alert. A new phone now shares runs that a later change can void, and so may be sent a second copy, which it drops.
The test of changing phones was first loosened for that. A second reader found that it would pass with any number of copies, so it now counts exactly one for each voided run.
It first took all who got a copy in one page for one run. That failed once two runs ended in a page, of which one saved its people. It now asks who is still unsaved.

**Tests.** `an_alert_keeps_its_place_when_her_value_is_mended`, `a_new_phone_gets_her_alert_ahead_of_later_ones_for_her_neighbours`.

With the new order, `an_alert_gets_through_a_change_of_phones_in_each_round_…` failed in half of its runs, because a new phone got a second copy, which phones drop. That test changes a phone between every page and its receipt, and the runs that this voids go again. It now requires one alert on the new phone, and at most one copy after the changes stop.
