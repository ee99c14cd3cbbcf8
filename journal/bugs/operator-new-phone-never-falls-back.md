# A new phone got nothing while no pair could answer (partly fixed)

**Found by** two models, which tested the operator's tools and the core.

**How it showed.** A firewall kept relays from each other's public ports. A phone that had run before read whole pages, and had a saved alert in 5 s. One that had never read a page said `CUT OFF` for as long as the cut lasted.

**Cause.** Whole pages stood in only for a phone that had a cursor, and a new phone gets its cursor from its first page.

**Fix.** A new phone pays for the newest page of a replica that has no partner, and finds its first page from that.

**Cost.** Whole pages from her spare data, as for any other phone.

**Tests.** `a_new_phone_is_in_time_while_no_front_has_a_partner`, and `so_do_fronts_with_no_partner_in_her_first_run` for encrypted reads.

**What is left.** A model that tested the fix found that a new phone reads only the newest page while over half of its replicas are dead. It takes its place in the log only once half of their clocks have told it the time. It says `CUT OFF`, and gets the rest when more return. That has no test yet.
