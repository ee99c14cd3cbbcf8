# A light reader needed a majority that each hold the page

**Found by** a model checking a record of requests under faults.

**How it showed.** Two of six replicas were off, and a third lacked a saved page. The phone reached four and never showed the alert.

**Cause.** Every holder of a share answered only from its own copy of the page.

**Fix.** The replica [borrows the page](../borrowed-pages.md). If it is cut off, the phone reads the page whole, until [her spare data runs out](light-spare-data-runs-out.md). On real processes the alert took 0.5 s and 6.1 s, in one run each.

**Tests.** `a_majority_in_reach_is_enough_though_one_of_them_lacks_the_page` and `..._can_borrow_from_nobody`, and `borrowing.rs` in testbed/fronts.
