# Someone got neither of two corrections

**Found by** a model testing the clients, by reading.

**How it showed.** A scheduled correction started while a newer one for Ana was queued. That was cancelled, and Ana kept the wrong text.

**Cause.** The scheduled one left out whoever might get a newer version.

**Fix.** It leaves out only those for whom a newer one is saved. Waiting for the newer one would have held up everyone else, for ever if its text was held.
The test showed a second fault: an older version could name a newer one as what it corrects. A version now names and outranks only those that were written before it, also when an edit that keeps its place starts it.

**Cost.** She may get both. Her phone marks the older once it has the newer.

**Tests.** `a_scheduled_correction_goes_to_someone_whose_newer_one_is_queued_and_then_cancelled` and `if_both_go_the_older_neither_names_nor_outranks_the_newer`.
`someone_who_has_a_newer_correction_does_not_count_as_dropped` had only queued the newer one, and now has it saved first.
