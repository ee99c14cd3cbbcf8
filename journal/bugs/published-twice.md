# A record that was published twice in simulation (the test was wrong)

**Found by** a model that ran more seeds of `with_prompt_receipts_*`: 6034 and 6322.

**Cause.** In both, `Group::repeat_if_far` sent records again on purpose: their text was one page further back than [a returning phone](../returning-phones.md) gets at once. Phones drop the repeat. The test was older than that rule.

**Fix.** The test allows one repeat, and only where a second reader shows that near miss: from `SPAN_PAGES` earlier pages it finds nothing, and from one more it does.

**Test.** `a_record_that_was_just_too_far_from_its_text_goes_again` pins both seeds.
