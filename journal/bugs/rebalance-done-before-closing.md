# A rebalance ended too soon, or never

**Found by** a model testing the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| It said "Done" while a replaced relay's key still counted | No page had named the last step yet, so nothing could be closed | It waits for that page |
| Beside a planned step it signed dozens of versions | Each closing signed the plan again, and the void copy seemed to need closing | A void plan is compared with the plan that took its place |

**Tests.** `a_rebalance_closes_old_versions_and_ends_although_a_replacement_is_planned`, and `a_rebalance_is_not_done_before_pages_let_it_close_a_replaced_relays_version`.
