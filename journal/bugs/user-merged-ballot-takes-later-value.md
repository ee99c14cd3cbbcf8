# A ballot went with the next ballot's code

**Found by** a model using the commands as an organizer.

**How it showed.** She sent vote 1 with `{{Ballot}}` and imported vote 2's codes. All 27 members who still waited got vote 1's text with vote 2's code.

**Cause.** A text was made from the roster when its turn came.

**Fix.** A change to a value that an unsent text merges is refused until she says `keep` or `take_new`. The same holds for scheduled alerts. [Kept values](../kept-values.md) has the design.

**Cost.** A script that changes such values gets 409 until it answers. A merged alert to one person now waits while a long list is applied.

**Tests.** `a_change_to_a_value_of_an_unsent_text_is_a_question_and_her_answer_outlasts_a_crash` and the rest of `worker/tests/merged.rs`; the seeded `in_any_life_each_delivery_has_the_text_that_she_confirmed`; `merged.test.js` in a browser.
