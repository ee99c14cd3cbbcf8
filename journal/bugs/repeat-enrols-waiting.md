# The next copy of a waiting answer enrolled its phone

**Found by** a model testing the fix of [repeat-enrols-dismissed](repeat-enrols-dismissed.md).

**How it showed.** A stranger answered the slip of someone who had left. Her opt-out was undone while that answer waited, and its next copy enrolled his phone.

**Cause.** Each copy was judged afresh, and the reason for holding the first had gone.

**Fix.** The drop enrols nobody on a slip that has any held answer.

**Cost.** Her own answer, once held, must be accepted by hand, as the question says.

**Test.** `an_answer_that_waits_is_not_enrolled_by_its_next_copy`.
