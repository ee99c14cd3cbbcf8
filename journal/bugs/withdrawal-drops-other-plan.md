# Withdrawing a change also dropped a later plan for the same thing

**Found by** a model testing the administrator's tools.

**How it showed.** A revocation was planned, signed again for sooner by mistake, and the mistake withdrawn. The laptop was then never revoked.

**Cause.** Plans are signed again on top of a sooner change, unless they no longer change anything. A withdrawal looked only at the plans that were left.

**Fix.** `withdraw` also finds the plans that the withdrawn change had made needless, in the versions before it. It costs nothing. A later fix also brings back the part of a plan that was only partly needless, and the command now says which of the withdrawn changes will still happen.

The first fix also brought back a withdrawn plan that undid an earlier one, as a model testing it found. A plan now counts as withdrawn if it was left out while it still had something to change.

With three plans for one value, a first withdrawal could make the last plan needless, and a second then lost it. `withdraw` now restores every part of a standing plan that changes nothing as things are, whenever it was dropped, back to the last recovery. `of_three_plans_for_one_value_the_one_that_is_not_withdrawn_happens` tries every order.
A plan for a value that would already hold at its time records nothing, so no withdrawal can bring it out.

**Tests.** `withdrawing_a_change_leaves_the_plan_that_it_had_forestalled`, the test after it, and `nor_is_a_revocation_that_another_plan_still_makes`.
