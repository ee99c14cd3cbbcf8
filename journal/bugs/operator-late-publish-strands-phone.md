# A phone would not believe that pages were pruned

**Found by** a model testing the operator's tools.

**How it showed.** A longer retention was published 40 s late. A phone that had been away past the old one stayed cut off for good, and lacked alerts that relays kept. So it did after slower pages were published late, or a short retention was withdrawn late.

**Cause.** It checked a claim of pruning against each version's planned last round. Replicas prune by the version that a page names, and count pages.

**Fix.** A certified page under which replicas would have dropped them is proof too, by the replicas' own function. If the phone has none, it searches for the last page of the old retention. See [the design](../pages-are-the-truth.md).

**Cost.** Up to about twenty whole pages, for a claim that the plan does not explain. A liar can cause that only across a change of version.

**Tests.** Those in `simulation/plans/retention.rs`.

**A slip of mine.** For a few commits the phone looped if the oldest kept page was at another pace than its cursor. More seeds of the life found it. The test is `the_oldest_page_that_is_kept_may_be_at_another_pace_than_the_cursor`.
