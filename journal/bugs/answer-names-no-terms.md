# Open: her answer can be taken for weaker terms than she read

**Found by** the model that mended [`open-question-changes-unasked`](open-question-changes-unasked.md), as what that fix leaves.

**How it shows.** She reads that three relays together could learn whom she follows. Before she answers, a new directory makes that two. If she overlooks the second question, `agree light-reads` accepts it, and prints the terms only afterwards.

**Cause.** An answer names a way of reading, and is applied to whichever question is open.

**Untried cure.** Let an answer carry the terms that were shown, and refuse it if they have changed. That changes the library's interface and the command.

**Test.** `her_answer_is_not_for_weaker_terms_than_those_that_she_read`, which is expected to fail.
