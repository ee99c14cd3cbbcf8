# Ending a spare enrolment opted her out

**Found by** a model testing the phone.

**How it showed.** An enrolled member answered a second slip while the agent was off, and ended that waiting enrolment as her status advised. She got no more alerts.

**Cause.** Her reply was already posted. It replaced her first pair, and her leave code then ended the second.

**Fix.** Leaving a waiting enrolment that would replace an earlier one of hers only puts it aside. It keeps its keys, posts no code and warns no more. Leaving the earlier one ends both. Withholding the code alone would have left her enrolled on erased keys.

**Cost.** One more row on the phone. `leave` can return no code.

**Test.** `leaving_a_spare_enrolment_neither_opts_her_out_nor_erases_keys_that_may_yet_be_used`.
