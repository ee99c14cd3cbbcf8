# "Already enrolled" for a code that enrolled nobody

**Found by** a model testing the agent.

**How it showed.** She joined, left, kept her leave code, and took her slip again. The new code was answered "already enrolled", and her alerts counted as saved for keys that she had erased.

**Cause.** A reply counted as a repeat if it had the same slip and phone.

**Fix.** The roster keeps which reply enrolled her. Another is rejected if it is entered, and becomes the question `answered_again` if it is posted.

**Cost.** Nine bytes for each person. For enrolments that 0.6.0 or an earlier release accepted, the reply is not known, so the old answer stands.

**Tests.** `a_second_code_from_her_phone_for_one_slip_is_not_taken_for_the_first`.
