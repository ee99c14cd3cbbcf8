# A phone that was killed forgot the spare data that it had spent

**Found by** a model testing [the whole pages that a light reader falls back on](../borrowed-pages.md). Four killed runs took 18 MB, where she had agreed to 10.

**Cause.** The count was stored only at the end of a run.

**Fix.** It is stored at once, which costs one write for each batch of whole pages.

**Test.** `spare_data_that_is_spent_is_saved_without_waiting_for_the_runs_end`.
