# Her answer was taken for terms that she had not been shown

**Found by** a model testing the phone.

**How it showed.** A run asked about light reads with three colluders. A relay retired before she answered, so that two would do. The run did not ask again, and took her answer for those terms.

**Cause.** A question counted as the same while its pace's start was.

**Fix.** A run asks again whenever anything in the question changes, and `member update` prints the question that its folder leaves open. So an answer is for the last question that was shown.

**Limit.** An answer [still names no terms](answer-names-no-terms.md). One who overlooks the newer question agrees to it, as `agree` then prints.

**Test.** `an_open_question_is_asked_again_when_its_terms_change`.
