# A drop was forgotten along with its text

**Found** by a model that tested the agent, by reading. With alerts erased after a day, the correction of an alert that she had dropped two days before went by itself.

**Cause.** The ledger erased a text by forgetting the whole alert.

**Fix.** It erases the text alone, and remembers a drop until the rule ends.

**Cost.** A few hundred bytes for each drop.

**Test.** `a_drop_outlasts_the_text_that_she_dropped`.
