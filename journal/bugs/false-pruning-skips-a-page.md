# A false claim of pruning made a phone skip the oldest kept page

**Found by** `only_pages_past_the_signed_retention_are_skipped`, when it first ran against the real front.

**Cause.** When replicas prune while she reads, a phone takes a few more of their oldest pages to be gone. A liar's claim that came after a true one widened that margin, and it stayed wide once the claim was disproved.

**Fix.** A disproved claim resets the margin.
