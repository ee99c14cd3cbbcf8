# Withdrawing a change also dropped a later plan for the same thing

**Found by** a model testing the administrator's tools.

**How it showed.** A revocation was planned, signed again for sooner by mistake, and the mistake withdrawn. The laptop was then never revoked.

**Cause.** Plans are signed again on top of a sooner change, unless they no longer change anything. A withdrawal looked only at the plans that were left.

**Fix.** `withdraw` also finds the plans that the withdrawn change had made needless, in the versions before it. It costs nothing. A plan that the change made only partly needless comes back without that part.

The first fix also brought back a withdrawn plan that undid an earlier one, as a model testing it found. A plan that was ever signed again now does not count as dropped.

**Test.** `withdrawing_a_change_leaves_the_plan_that_it_had_forestalled`.
