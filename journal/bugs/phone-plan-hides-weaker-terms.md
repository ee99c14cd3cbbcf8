# A plan for later hid weaker terms

**Found by** a model testing the phone.

**How it showed.** A member joined at four colluders while a change of retention was planned for the next day. Relays then retired, and her phone read with two, unasked.

**Cause.** Her word covered every version that took effect no later than the last one which the phone held. Versions that were signed afterwards counted too. The same rule covered a third plan, of which no status had told her.

**Fix.** [Consent is kept as terms](../consent-as-terms.md), and an answer is for the one pace that she was shown.

**Tests.** `a_plan_for_later_does_not_hide_weaker_terms`, `her_word_is_not_for_a_plan_behind_the_one_that_she_is_shown` and the seeded `whatever_is_signed_she_reads_only_on_terms_that_she_was_shown`.

**Cost.** Two weaker plans in a row are two questions. An older test gave one answer for three, and now answers once the last is in force.
