# N56: a renamed language value sent the main text with no warning

**Found** by a model using the console. A text was scheduled for Spanish, the value became ES, and the reader got English.

**Cause.** The check for what an alert names and nobody has covered the values of `only`, and of `texts` only the field.

**Fix.** One function checks both. A text for a value that nobody ever had is now warned of too.

**Test.** `renaming_the_value_that_a_scheduled_text_is_for_gives_a_warning` in the agent's `worker/tests/mixes.rs`.
