# Under a budget, CUT OFF came late

**Found by** a model testing the core.

**How it showed.** A phone that had stopped hearing pages still said that all was well when an alert had been saved for over 10 s.

**Cause.** It counted from the floor's next page, though a page can come in any round.

**Fix.** It counts from the soonest next page.

**Cost.** A floor page has 6 s to come, where it had 10. If a floor's gap is set over 4 s longer than a round, the warning is late by the excess, since silence is then normal.

**Tests.** `under_a_budget_a_phone_is_cut_off_once_the_soonest_next_page_may_be_late`.
