# Two texts for one renamed language stopped a warning

**Found** by a model that tested the agent. A desk had renamed Cantonese to Chinese, and wrote a text for each. Every follower refused the alert, even when it was approved.

**Cause.** The desk renamed the value after checking for doubles, and a follower's outbox refuses a value with two texts.

**Fix.** The desk gives a text its new name only if no other text has that. A follower leaves out whatever languages her outbox would refuse, and sends the rest.

**Cost.** None.

**Test.** `a_language_that_was_merged_into_another_keeps_its_own_text_in_either_order` and `an_exact_name_wins_and_no_fault_in_the_languages_stops_a_warning`.
