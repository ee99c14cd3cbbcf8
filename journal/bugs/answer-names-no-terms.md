# Her answer could be taken for weaker terms than she read

**Found by** the model that mended [`open-question-changes-unasked`](open-question-changes-unasked.md), as what that fix leaves.

**How it shows.** She reads that three relays together could learn whom she follows. Before she answers, a new directory makes that two. If she overlooks the second question, `agree light-reads` accepts it, and prints the terms only afterwards.

**Cause.** An answer names a way of reading, and is applied to whichever question is open.

**Fix.** The phone stores the best terms that it has offered since her last answer, or since it put a question to her. An answer under worse ones is refused once, and the command and the app show the new terms. Her next answer is taken.

A model that tested this fix found a hole. The phone forgot the terms when a plan was withdrawn, so her answer was taken for a dearer plan that followed. A second `fed set` did that to 2 of 10 running phones. An unanswered question's terms now outlast the question.

We did not let an answer carry its terms. A bare `agree light-reads` must go on working, and that is the form in which the bug showed.

**Cost.** One who did read the second question must answer twice. So must a script that changes the way of reading after the terms have become worse.

**Tests.** `her_answer_is_not_for_weaker_terms_than_those_that_she_read` and `her_answer_to_a_withdrawn_plan_is_not_taken_for_a_dearer_one`.
