# Junk kept a replica from asking for the page that proves a fork

**Found by** a model that read the check which keeps a replica on its own branch.

**How it showed.** In a simulated fork, the liar sent the pair with the shorter branch an empty page under their next number. They then took the longer branch in 5 runs of 8, which leaves a repair nothing to compare.

**Cause.** A replica asks for the page after its last only until it has compared one. It counted any page with that number, with no look at its certificate.

**Fix.** A page counts only if it is certified and follows the replica's own.

**Cost.** A catch-up verifies one more certificate. A liar can still [withhold the page](withheld-page-hides-a-fork.md).

**Test.** `it_keeps_its_branch_though_the_liar_sends_junk_for_the_next_page`.
