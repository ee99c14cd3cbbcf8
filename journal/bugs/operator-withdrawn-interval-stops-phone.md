# A withdrawn plan stopped a phone

**Found by** a model testing the administrator's commands.

**How it showed.** A member joined while slower pages were planned. The plan was withdrawn, and at the next ordinary change her phone said `UNDECIDED`.

**Cause.** The phone noted only the last version that it held, and so forgot that she had agreed to the pages in force.

**Fix.** [Consent is kept as terms](../consent-as-terms.md), which cover both that she was shown.

**Tests.** `a_slower_plan_that_is_withdrawn_leaves_her_word_as_it_was`, and for a phone that 0.6.0 left stuck, `the_word_that_release_0_6_stored_becomes_the_terms_that_she_was_shown`.
